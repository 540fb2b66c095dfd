package dev.novara.consensus.voter;

import static dev.novara.consensus.messages.MessageWriter.toFlag;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.LagMonitor;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.log.LogEnd;
import dev.novara.consensus.messages.HistorySender;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.net.Network.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.EpochMicroClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's status and epoch history to its subscribers: at once when they could change an
 * election, and otherwise periodically.
 */
final class StatusPublisher {
  private static final class Subscriber {
    final Connection connection;
    final HistorySender historySender;

    /** Whether it has yet to be sent the current history and status. */
    boolean isOutdated = true;

    Subscriber(Connection connection, int batchBytes) {
      this.connection = connection;
      historySender = new HistorySender(connection, batchBytes);
    }
  }

  private final ConsensusSettings settings;
  private final Voter voter;
  private final VoterStorage storage;
  private final EpochMicroClock utcClock;
  private final MessageWriter writer;
  private final List<Subscriber> subscribers = new ArrayList<>();

  private EpochHistory sentHistory = EpochHistory.EMPTY;
  private ReplicaState sentState = ReplicaState.NULL_VAL;
  private FencingTokens sentTokens = FencingTokens.NONE;
  private LogEnd sentFormerEnd = LogEnd.UNKNOWN;
  private int sentPromisedEpoch;
  private long sentRestoreId;
  private int sentFinalEpoch;
  private boolean sentPreVote;
  private boolean sentBound;
  private long sentNanos;

  StatusPublisher(
      ConsensusSettings settings,
      Voter voter,
      VoterStorage storage,
      EpochMicroClock utcClock,
      MessageWriter writer) {
    this.settings = settings;
    this.voter = voter;
    this.storage = storage;
    this.utcClock = utcClock;
    this.writer = writer;
  }

  void addSubscriber(Connection connection) {
    subscribers.add(new Subscriber(connection, settings.getBatchBytes()));
  }

  void removeSubscriber(Connection connection) {
    subscribers.removeIf(subscriber -> subscriber.connection == connection);
  }

  /** Returns whether {@code connection} has been sent the current history and status. */
  boolean isCurrent(@Nullable Connection connection) {
    for (int index = 0; index < subscribers.size(); index++) {
      if (subscribers.get(index).connection == connection) {
        return !subscribers.get(index).isOutdated;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // The history is immutable, and equals is linear.
  void doWork(long nowNanos) {
    EpochHistory history = storage.getTail().getHistory();

    boolean isBound = voter.getSequencerConnection() != null;
    int finalEpoch = history.getEpochOfBlock(voter.getFinalBlockIndex());
    if (history != sentHistory
        || voter.getState() != sentState
        || voter.getPromisedEpoch() != sentPromisedEpoch
        || voter.getRestoreId() != sentRestoreId
        || voter.getFencingTokens() != sentTokens
        || !voter.getFormerEnd().equals(sentFormerEnd)
        || voter.isPreVoteGiven() != sentPreVote
        || isBound != sentBound
        || finalEpoch != sentFinalEpoch
        || nowNanos - sentNanos
            >= LagMonitor.limitSampleInterval(settings.getStatusIntervalNanos())) {
      sentHistory = history;
      sentState = voter.getState();
      sentPromisedEpoch = voter.getPromisedEpoch();
      sentRestoreId = voter.getRestoreId();
      sentTokens = voter.getFencingTokens();
      sentFormerEnd = voter.getFormerEnd();
      sentPreVote = voter.isPreVoteGiven();
      sentBound = isBound;
      sentFinalEpoch = finalEpoch;
      sentNanos = nowNanos;
      for (int index = 0; index < subscribers.size(); index++) {
        subscribers.get(index).isOutdated = true;
      }
    }
    for (int index = 0; index < subscribers.size(); index++) {
      Subscriber subscriber = subscribers.get(index);
      if (subscriber.isOutdated && subscriber.historySender.sendHistory(history, writer)) {
        subscriber.isOutdated = false;
        writeStatus(nowNanos);
        writer.sendTo(subscriber.connection);
      }
    }
  }

  private void writeStatus(long nowNanos) {
    VenueSettings venue = settings.venue();
    long damagedIndex = storage.getDamagedBlockIndex();
    writer
        .beginReplicaStatus()
        .bootId(voter.getBootId())
        .lastBlockIndex(storage.getTail().getLastBlockIndex())
        .lastStep(storage.getTail().getLastStep())
        .finalBlockIndex(voter.getFinalBlockIndex())
        .finalStep(voter.getFinalStep())
        .utcMicros(utcClock.microTime())
        .clockNanos(nowNanos)
        .promisedEpoch(sentPromisedEpoch)
        .restoreId(sentRestoreId)
        .formerEpoch(sentFormerEnd.epoch())
        .formerBlockIndex(sentFormerEnd.blockIndex())
        .laneCount(venue.laneCount())
        .firmCount(venue.firmCount())
        .bookCapacity(venue.bookCapacity())
        .state(sentState)
        .preVote(toFlag(sentPreVote))
        .diskFull(toFlag(storage.isDiskFull()))
        .bound(toFlag(sentBound))
        .conflicting(toFlag(voter.isConflicting()))
        .storedFinalBlockIndex(voter.getStoredFinalBlockIndex())
        .electionTimeoutNanos(settings.electionTimeoutNanos())
        .damagedBlockIndex(damagedIndex > 0 ? damagedIndex : -storage.getSkippedBlockIndex())
        .snapshotStep(storage.getSnapshotStep())
        .fencingToken(sentTokens.highest())
        .syncedFencingToken(sentTokens.synced())
        .verified(toFlag(voter.isVerified()));
  }
}
