package dev.novara.consensus.catchup;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.CatchUpTarget.Goal;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.Limits;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the blocks that the sequencer does not stream from one peer at a time, at the rate that
 * the sequencer allows. It moves to the next peer when one fails, is slow or has no usable block.
 *
 * <p>If all peers have failed and one was unreachable, it alternates between them and the
 * sequencer's {@link FetchRelay}, which has this replica's own index in the arrays.
 */
public final class PeerCatchUp implements LogFetcher.Listener {
  /** A peer's rate is measured over this many progress timeouts. */
  private static final int RATE_INTERVAL_TIMEOUTS = 10;

  /**
   * A peer's offer defers newer ones until this many transfers of it have failed, and then ranks
   * last.
   */
  private static final int MAX_TRANSFER_COUNT = 3;

  /** The search for a newest snapshot ends after this many progress timeouts without a quorum. */
  private static final int SNAPSHOT_SEARCH_TIMEOUTS = 4;

  private final ConsensusSettings settings;
  private final int replicaIndex;
  private final Network network;
  private final CatchUpTarget target;
  private final EventLog eventLog;
  private final LogFetcher fetcher;

  /** By peer, the last block of the snapshot that it offered on its last connection, or 0. */
  private final long[] offeredBlockIndexes = new long[Limits.REPLICA_COUNT];

  /** By peer, whether it had every block that it has not pruned when it made its last offer. */
  private final boolean[] hasCompleteLog = new boolean[Limits.REPLICA_COUNT];

  /** By peer, the last block that its log was known to reach when it made its last offer. */
  private final long[] finalBlockIndexes = new long[Limits.REPLICA_COUNT];

  /** By peer, the transfers of a snapshot that began since the last usable response. */
  private final int[] transferCounts = new int[Limits.REPLICA_COUNT];

  /** The goal of the open request, and of the recorded offers. */
  private Goal goal = Goal.NEXT_BLOCKS;

  private long startNanos;
  private boolean isSearchAbandoned;
  private int peerIndex;
  private int lastDirectIndex;

  /** The peers that were left in a row without a usable response. */
  private int failedPeerCount;

  private boolean hasUnreachablePeer;
  private boolean isRelayLogged;

  /**
   * Whether this peer made an offer on its previous connection. All others have been tried since.
   */
  private boolean isOfferRepeated;

  private @Nullable Connection connection;
  private boolean isConnected;
  private long activityNanos;
  private long catchUpNanos;
  private long nextRequestNanos;
  private long rateNanos;
  private long rateByteCount;
  private boolean isStartLogged;

  public PeerCatchUp(
      ConsensusSettings settings,
      int replicaIndex,
      Network network,
      CatchUpTarget target,
      MessageWriter writer,
      EventLog eventLog,
      long nowNanos) {
    this.settings = settings;
    this.replicaIndex = replicaIndex;
    this.network = network;
    this.target = target;
    this.eventLog = eventLog;
    fetcher = new LogFetcher(settings, writer, this);
    peerIndex = (replicaIndex + 1) % Limits.REPLICA_COUNT;
    nextRequestNanos = nowNanos;
  }

  public LogFetcher getFetcher() {
    return fetcher;
  }

  /** Returns whether a request waits only for its time. */
  public boolean isPacing() {
    return target.getBytesPerSecond() > 0 && fetcher.getSource() == null;
  }

  /** Returns whether each peer lacks the next block, and none has recorded it as pruned. */
  public boolean isNextBlockMissing() {
    return countOffers(false) == Limits.REPLICA_COUNT - 1 && countOffers(true) == 0;
  }

  public void onConnected(Connection opened) {
    isConnected |= opened == connection;
  }

  public void onClosed(Connection closed, long nowNanos) {
    if (closed == connection || closed == fetcher.getSource()) {
      selectNextPeer(nowNanos);
    }
  }

  public void doWork(long nowNanos) {
    if (target.getBytesPerSecond() > 0) {
      catchUpNanos = nowNanos;
    }
    if (fetcher.getSource() != null) {
      if (fetcher.checkTimeout(nowNanos)) {
        selectNextPeer(nowNanos);
      }
    } else if (target.getBytesPerSecond() == 0) {
      isStartLogged = false;
      isSearchAbandoned = false;
      // The offers outlast the pause between two attempts to start an epoch.
      if (nowNanos - catchUpNanos > settings.getConnectionTimeoutNanos()) {
        clearOffers();
        clearFailures();
        if (isRelaying()) {
          selectNextPeer(nowNanos);
        }
      }
      if (connection != null
          && !isConnected
          && nowNanos - activityNanos > settings.getProgressTimeoutNanos()) {
        selectNextPeer(nowNanos);
      } else if (nowNanos - activityNanos > settings.getProgressTimeoutNanos()) {
        disconnect();
      }
    } else if (nowNanos - nextRequestNanos >= 0) {
      if (isRelaying()) {
        requestRelayedBlocks(nowNanos);
      } else {
        requestBlocks(nowNanos);
      }
    }
  }

  private void requestRelayedBlocks(long nowNanos) {
    Connection relay = target.getRelay();
    if (relay == null) {
      selectNextPeer(nowNanos);
    } else if (target.hasCapacity()) {
      if (!isRelayLogged) {
        isRelayLogged = true;
        eventLog.log(
            "catching up through the sequencer, because no reachable peer supplies block %d: check the links between the replicas",
            target.getLastBlockIndex() + 1);
      }
      activityNanos = nowNanos;
      // The offers of a quorum are out of reach.
      isSearchAbandoned = true;
      updateGoal(nowNanos);
      fetcher.requestBlocks(
          relay, target.getLastBlockIndex() + 1, FetchMode.STORED, false, nowNanos);
    }
  }

  private boolean isRelaying() {
    return peerIndex == replicaIndex;
  }

  private void requestBlocks(long nowNanos) {
    if (connection == null) {
      beginAttempt(nowNanos);
      connection =
          network.connect(
              settings.replicaAddresses().get(peerIndex), Principal.ofReplica(peerIndex));
    } else if (!isConnected) {
      if (nowNanos - activityNanos > settings.getProgressTimeoutNanos()) {
        selectNextPeer(nowNanos);
      }
    } else if (target.hasCapacity()) {
      if (!isStartLogged) {
        isStartLogged = true;
        startNanos = nowNanos;
        eventLog.log(
            "catching up from replica %d after block %d", peerIndex, target.getLastBlockIndex());
      }
      activityNanos = nowNanos;
      updateGoal(nowNanos);
      fetcher.requestBlocks(
          connection,
          target.getLastBlockIndex() + 1,
          goal == Goal.NEXT_BLOCKS ? FetchMode.STORED : FetchMode.FINAL,
          goal == Goal.NEWEST_SNAPSHOT,
          nowNanos);
    }
  }

  private void beginAttempt(long nowNanos) {
    activityNanos = nowNanos;
    rateNanos = nowNanos;
    rateByteCount = 0;
    isOfferRepeated = offeredBlockIndexes[peerIndex] > 0;
    offeredBlockIndexes[peerIndex] = 0;
  }

  private void updateGoal(long nowNanos) {
    Goal nextGoal = target.getGoal();
    if (nextGoal == Goal.NEWEST_SNAPSHOT) {
      long timeoutNanos = SNAPSHOT_SEARCH_TIMEOUTS * settings.getProgressTimeoutNanos();
      // This peer's earlier offer was cleared when the connection opened.
      int offerCount = countOffers(true) + (isOfferRepeated && hasCompleteLog[peerIndex] ? 1 : 0);
      isSearchAbandoned |= nowNanos - startNanos > timeoutNanos && offerCount < Limits.QUORUM_SIZE;
      // Each offer can be newer than the other logs' recorded ends, if snapshots are very frequent.
      isSearchAbandoned |=
          nowNanos - startNanos > 2 * timeoutNanos && Arrays.stream(transferCounts).sum() == 0;
      nextGoal = isSearchAbandoned ? Goal.NEXT_BLOCKS : nextGoal;
    }
    if (nextGoal != goal) {
      goal = nextGoal;
      clearOffers();
    }
  }

  @Override
  public boolean onFetchedBlock(BlockHeader block, long nowNanos) {
    return goal != Goal.NEWEST_SNAPSHOT && target.appendBlock(block);
  }

  /**
   * A snapshot replaces this replica's whole log, so every peer is asked for the blocks first, and
   * the oldest offer is taken. A search for the newest one also asks every peer.
   */
  @Override
  public boolean onSnapshotOffered(long blockIndex, boolean isLogComplete, long finalBlockIndex) {
    hasCompleteLog[peerIndex] = isLogComplete;
    finalBlockIndexes[peerIndex] = Math.max(blockIndex, finalBlockIndex);
    offeredBlockIndexes[peerIndex] = blockIndex;
    if (!isOfferRepeated
        || !canSkipBlocks(blockIndex)
        || isRefreshAwaited()
        || hasBetterOffer(blockIndex)) {
      return false;
    }
    transferCounts[peerIndex]++;
    return true;
  }

  /**
   * A replica chooses to skip blocks only while a quorum of others has all of them. It gives
   * skipped blocks up only if a quorum has pruned them, or one peer has and no other has them.
   */
  private boolean canSkipBlocks(long lastBlockIndex) {
    return switch (goal) {
      case NEXT_BLOCKS -> true;
      case NEWEST_SNAPSHOT ->
          IntStream.range(0, Limits.REPLICA_COUNT)
                  .filter(index -> offeredBlockIndexes[index] > 0 && hasCompleteLog[index])
                  .filter(index -> finalBlockIndexes[index] >= lastBlockIndex)
                  .count()
              >= Limits.QUORUM_SIZE;
      case SKIPPED_BLOCKS ->
          countOffers(true) >= Limits.QUORUM_SIZE
              || (countOffers(true) > 0 && countOffers(false) == Limits.REPLICA_COUNT - 1);
    };
  }

  /** The first requests make the peers replace their snapshots, if those are old. */
  private boolean isRefreshAwaited() {
    return goal == Goal.NEWEST_SNAPSHOT
        && activityNanos - startNanos < settings.getProgressTimeoutNanos() / 2;
  }

  private int countOffers(boolean isCompleteLogRequired) {
    int count = 0;
    for (int index = 0; index < offeredBlockIndexes.length; index++) {
      if (offeredBlockIndexes[index] > 0 && (hasCompleteLog[index] || !isCompleteLogRequired)) {
        count++;
      }
    }
    return count;
  }

  private boolean hasBetterOffer(long blockIndex) {
    boolean isPeerFailing = transferCounts[peerIndex] >= MAX_TRANSFER_COUNT;
    for (int index = 0; index < offeredBlockIndexes.length; index++) {
      long offeredIndex = offeredBlockIndexes[index];
      boolean isPreferred =
          goal == Goal.NEWEST_SNAPSHOT ? offeredIndex > blockIndex : offeredIndex < blockIndex;
      if (offeredIndex > 0
          && (isPeerFailing || isPreferred)
          && canSkipBlocks(offeredIndex)
          && transferCounts[index] < MAX_TRANSFER_COUNT) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean onFetchedSnapshot(BookSnapshot snapshot) {
    if (target.getBytesPerSecond() == 0) {
      // The catch-up is paused, which is no failure of the peer.
      transferCounts[peerIndex]--;
      return false;
    }
    return target.installSnapshot(
        snapshot, goal == Goal.NEWEST_SNAPSHOT || !hasCompleteLog[peerIndex]);
  }

  @Override
  public void onFetchEnded(int byteCount, long nowNanos) {
    int bytesPerSecond = target.getBytesPerSecond();
    if (byteCount == 0) {
      selectNextPeer(nowNanos);
      return;
    }
    if (!isRelaying()) {
      clearFailures();
    }
    if (isPeerSlow(byteCount, bytesPerSecond, nowNanos)) {
      selectNextPeer(nowNanos);
    }
    clearOffers();
    if (bytesPerSecond > 0) {
      // Limited credit from earlier requests makes up for the granularity of the poll timeout.
      long earliestNanos = activityNanos - settings.getHeartbeatIntervalNanos();
      nextRequestNanos =
          Math.max(nextRequestNanos, earliestNanos)
              + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    }
  }

  /** The allowed rate is over twice the log's, so a peer with half of it is fast enough. */
  private boolean isPeerSlow(int byteCount, int bytesPerSecond, long nowNanos) {
    rateByteCount += byteCount;
    long elapsedNanos = nowNanos - rateNanos;
    if (elapsedNanos < RATE_INTERVAL_TIMEOUTS * settings.getProgressTimeoutNanos()) {
      return false;
    }
    double rate = (double) rateByteCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
    rateNanos = nowNanos;
    rateByteCount = 0;
    return rate < bytesPerSecond / 2.0;
  }

  private void clearOffers() {
    isOfferRepeated = false;
    Arrays.fill(offeredBlockIndexes, 0);
    Arrays.fill(transferCounts, 0);
  }

  private void selectNextPeer(long nowNanos) {
    if (!isRelaying()) {
      lastDirectIndex = peerIndex;
      failedPeerCount++;
      hasUnreachablePeer |= !isConnected;
    }
    disconnect();
    if (!isRelaying() && isRelayDue()) {
      peerIndex = replicaIndex;
      beginAttempt(nowNanos);
    } else {
      peerIndex = lastDirectIndex;
      do {
        peerIndex = (peerIndex + 1) % Limits.REPLICA_COUNT;
      } while (isRelaying());
    }
    nextRequestNanos = nowNanos + settings.getHeartbeatIntervalNanos();
  }

  /** A peer that offers a snapshot supplies it in the next round. */
  private boolean isRelayDue() {
    return failedPeerCount >= Limits.REPLICA_COUNT - 1
        && hasUnreachablePeer
        && target.getRelay() != null
        && countOffers(false) == (offeredBlockIndexes[replicaIndex] > 0 ? 1 : 0);
  }

  private void clearFailures() {
    failedPeerCount = 0;
    hasUnreachablePeer = false;
    isRelayLogged = false;
  }

  private void disconnect() {
    fetcher.cancel();
    isConnected = false;
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
