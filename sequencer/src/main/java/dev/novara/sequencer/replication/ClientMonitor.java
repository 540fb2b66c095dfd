package dev.novara.sequencer.replication;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.SessionRecord;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.LaneSeat;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;

/** Observes which lanes have a running client, and which of those send requests. */
public final class ClientMonitor {
  /** A client counts as a sender for this many settle times after its last request. */
  private static final int SENDER_SETTLE_TIMES = 4;

  /** Tells for each lane whether a word has changed within a timeout. */
  private static final class ChangeDetector {
    private final IntToLongFunction words;
    private final long timeoutNanos;
    private final long[] lastWords;
    private final long[] expiryNanos;

    ChangeDetector(int laneCount, IntToLongFunction words, long timeoutNanos, long nowNanos) {
      this.words = words;
      this.timeoutNanos = timeoutNanos;
      lastWords = new long[laneCount];
      Arrays.setAll(lastWords, words);
      expiryNanos = new long[laneCount];
      Arrays.fill(expiryNanos, nowNanos);
    }

    /** Returns true if the word differs from that of the last call. */
    boolean sampleWord(int lane, long nowNanos) {
      long word = words.applyAsLong(lane);
      // The words of a detached lane, and of a new file, are 0.
      boolean isNew = word != 0 && word != lastWords[lane];
      if (isNew) {
        lastWords[lane] = word;
        expiryNanos[lane] = nowNanos + timeoutNanos;
      }
      return isNew;
    }

    boolean hasChanged(int lane, long nowNanos) {
      return nowNanos - expiryNanos[lane] < 0;
    }
  }

  private final int laneCount;
  private final ChangeDetector heartbeats;
  private final ChangeDetector tails;
  private final IntPredicate isRegistrationPending;
  private LongSupplier reachedLanes = () -> 0;
  private long networkLaneMask;

  /** The lanes whose last request came without a heartbeat, as those of the C library do. */
  private long noHeartbeatLaneMask;

  private long clientLaneMask;
  private long senderLaneMask;
  private boolean hasNetworkSender;

  /**
   * Reads the lanes through the given functions of the lane index.
   *
   * @param heartbeatWords a value that changes while the client runs
   * @param tailWords a value that changes with each request, also with a refused one
   * @param isRegistrationPending whether the client waits for a step of cancel on disconnect
   */
  public ClientMonitor(
      int laneCount,
      long settleNanos,
      IntToLongFunction heartbeatWords,
      IntToLongFunction tailWords,
      IntPredicate isRegistrationPending,
      long nowNanos) {
    this.laneCount = laneCount;
    this.isRegistrationPending = isRegistrationPending;
    heartbeats = new ChangeDetector(laneCount, heartbeatWords, settleNanos / 2, nowNanos);
    tails = new ChangeDetector(laneCount, tailWords, SENDER_SETTLE_TIMES * settleNanos, nowNanos);
  }

  public static ClientMonitor create(ConsensusSettings settings, LaneSeat lanes, long nowNanos) {
    var sessions = new SessionRecord[settings.venue().laneCount()];
    Arrays.setAll(sessions, lanes.eventFiles()::getSessionRecord);
    SharedMemory memory = lanes.control().getMemory();
    long[] laneAddresses = lanes.laneAddresses();
    return new ClientMonitor(
        sessions.length,
        settings.getSettleNanos(),
        lane -> sessions[lane].getHeartbeat(),
        lane ->
            memory.getLongAcquire(laneAddresses[lane] + LaneLayout.getTailOffset(lane))
                + sessions[lane].getSendAttemptWord(),
        lane -> sessions[lane].isRequestPending(),
        nowNanos);
  }

  /**
   * Counts no lane of {@code laneMask} as a sender, and those of {@code reachedMaskSupplier} as
   * having a client.
   */
  public void setNetworkLanes(long laneMask, LongSupplier reachedMaskSupplier) {
    networkLaneMask = laneMask;
    reachedLanes = reachedMaskSupplier;
  }

  void sampleLanes(long nowNanos) {
    clientLaneMask = reachedLanes.getAsLong();
    senderLaneMask = 0;
    hasNetworkSender = false;
    for (int lane = 0; lane < laneCount; lane++) {
      long laneBit = 1L << lane;
      // In this order, because a client's first heartbeat precedes its first request.
      boolean hasNewRequest = tails.sampleWord(lane, nowNanos);
      heartbeats.sampleWord(lane, nowNanos);
      boolean hasHeartbeat = heartbeats.hasChanged(lane, nowNanos);
      if (hasHeartbeat) {
        noHeartbeatLaneMask &= ~laneBit;
      } else if (hasNewRequest) {
        noHeartbeatLaneMask |= laneBit & ~networkLaneMask;
      }
      boolean hasSent = tails.hasChanged(lane, nowNanos);
      hasNetworkSender |= hasSent && (networkLaneMask & laneBit) != 0;
      if (hasHeartbeat || (hasSent && (noHeartbeatLaneMask & laneBit) != 0)) {
        clientLaneMask |= laneBit;
        senderLaneMask |= hasSent || isRegistrationPending.test(lane) ? laneBit : 0;
      }
    }
  }

  long getClientLaneMask() {
    return clientLaneMask;
  }

  long getSenderLaneMask() {
    return senderLaneMask;
  }

  /** Returns whether a firm of a network lane has sent a request recently. */
  boolean hasNetworkSender() {
    return hasNetworkSender;
  }
}
