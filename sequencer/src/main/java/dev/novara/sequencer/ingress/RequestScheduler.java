package dev.novara.sequencer.ingress;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.Limits;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.sequencer.ingress.FirmSession.State;
import dev.novara.sequencer.round.PenaltyView;
import java.util.ArrayDeque;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Moves requests from the firms' queues through the lanes, one batch at a time. A round sheds what
 * it cannot take, so the batch size follows what the rounds have taken, and the firms share it in
 * turn. A BUSY request is repeated until its deadline, unless a later one of its firm was applied.
 *
 * <p>A pass over many flooding firms outlasts the default slack. Firms with short queues therefore
 * get the first half of each batch.
 *
 * <p>The orders of a firm with a penalty enter no lane, because their BUSY would shrink the batch
 * of all firms. They wait for the end of the penalty, unless a cancel follows them.
 */
final class RequestScheduler {
  private static final int MIN_BATCH_SIZE = 4;
  private static final int INITIAL_BATCH_SIZE = 16;
  private static final int MAX_BATCH_SIZE = 256;

  /** Each lane in a batch costs the round a cache miss, so a turn is not shorter than this. */
  private static final int MIN_TURN_SIZE = 32;

  /** A session with at most this many requests is quiet. */
  private static final int MAX_QUIET_COUNT = 8;

  private final PenaltyView penalties;
  private final NanoClock clock;
  private final IngressCounters counters;
  private final @Nullable Lane[] lanes;
  private final ArrayDeque<FirmSession> quietSessions = new ArrayDeque<>(Limits.MAX_FIRMS);
  private final ArrayDeque<FirmSession> busySessions = new ArrayDeque<>(Limits.MAX_FIRMS);

  /** The lanes with a request of the current batch. */
  private long openLanes;

  private int batchSize = INITIAL_BATCH_SIZE;
  private long batchNanos;
  private int shedCount;
  private int sentCount;
  private int appliedCount;

  RequestScheduler(
      ControlBlock control,
      long[] laneAddresses,
      long laneMask,
      PenaltyView penalties,
      NanoClock clock,
      IngressCounters counters) {
    this.penalties = penalties;
    this.clock = clock;
    this.counters = counters;
    lanes = new Lane[laneAddresses.length];
    for (int lane = 0; lane < lanes.length; lane++) {
      if ((laneMask >>> lane & 1) != 0) {
        lanes[lane] = new Lane(new RequestChannel(control, lane, laneAddresses[lane], -1));
      }
    }
  }

  /** Returns whether each request that has entered a lane has its result. */
  boolean isBatchComplete() {
    return openLanes == 0;
  }

  boolean hasRequests() {
    return openLanes != 0 || !quietSessions.isEmpty() || !busySessions.isEmpty();
  }

  /** Call it after requests were added to the session's queue. */
  void schedule(FirmSession session) {
    if (!session.isScheduled && session.laneCount == 0 && session.queue.getCount() > 0) {
      session.isScheduled = true;
      (session.queue.getCount() <= MAX_QUIET_COUNT ? quietSessions : busySessions).add(session);
    }
  }

  /** Reads the responses of the batch, and returns their count. */
  int pollResponses(long nowNanos) {
    int count = 0;
    for (long mask = openLanes; mask != 0; mask &= mask - 1) {
      Lane lane = getLane(Long.numberOfTrailingZeros(mask));
      count += lane.channel.poll(nowNanos, lane, Integer.MAX_VALUE);
      if (lane.sessions.isEmpty()) {
        openLanes &= ~Long.lowestOneBit(mask);
      }
    }
    if (count > 0 && openLanes == 0) {
      adaptBatchSize();
    }
    return count;
  }

  /** Sends the next batch, and returns the count of requests that it sent or answered. */
  int sendBatch(long nowNanos) {
    int quietCount = quietSessions.size();
    int busyCount = busySessions.size();
    if (quietCount + busyCount == 0) {
      return 0;
    }
    int turnSize = Math.max(MIN_TURN_SIZE, batchSize / (quietCount + busyCount));
    batchNanos = nowNanos;
    shedCount = 0;
    sentCount = 0;
    appliedCount = 0;
    for (; quietCount > 0 && sentCount < batchSize / 2; quietCount--) {
      runQuietTurn(busyCount > 0 ? batchSize / 2 - sentCount : MAX_QUIET_COUNT, nowNanos);
    }
    for (; busyCount > 0 && sentCount < batchSize; busyCount--) {
      runTurn(busySessions.remove(), turnSize, nowNanos);
    }
    for (; quietCount > 0 && sentCount < batchSize; quietCount--) {
      runQuietTurn(MAX_QUIET_COUNT, nowNanos);
    }
    for (long mask = openLanes; mask != 0; mask &= mask - 1) {
      getLane(Long.numberOfTrailingZeros(mask)).channel.publishNow(clock);
    }
    counters.batches.getAndAddRelease(sentCount > 0 ? 1 : 0);
    return sentCount + shedCount;
  }

  private void runQuietTurn(int turnSize, long nowNanos) {
    FirmSession session = quietSessions.remove();
    if (session.queue.getCount() <= MAX_QUIET_COUNT) {
      runTurn(session, turnSize, nowNanos);
    } else {
      busySessions.add(session);
    }
  }

  private void runTurn(FirmSession session, int turnSize, long nowNanos) {
    session.isScheduled = false;
    for (; session.queue.getCount() > 0 && session.queue.isExpired(0, nowNanos); shedCount++) {
      sendBusy(session);
    }
    if (session.writesRecords) {
      session.queue.restartSlackIfAwaitingRecords(nowNanos);
    }
    boolean hasPenalty = penalties.hasPenalty(session.firm, nowNanos);
    if (hasPenalty) {
      for (int count = session.queue.findFirstCancel(); count > 0; count--, shedCount++) {
        sendBusy(session);
      }
    }
    int maxCount = session.writesRecords ? 1 : Math.min(turnSize, batchSize - sentCount);
    stageRequests(session, maxCount, hasPenalty, nowNanos);
    schedule(session);
  }

  private void stageRequests(FirmSession session, int maxCount, boolean hasPenalty, long nowNanos) {
    int laneIndex = session.firm % lanes.length;
    Lane lane = getLane(laneIndex);
    RequestQueue queue = session.queue;
    int count = 0;
    for (int index = 0; index < queue.getCount() && count < maxCount; index++) {
      if (queue.isExpired(index, nowNanos)) {
        continue;
      }
      if ((hasPenalty && !queue.isCancel(index))
          || !queue.tryStage(index, lane.channel, nowNanos)) {
        break;
      }
      count++;
    }
    if (count > 0) {
      session.laneCount = count;
      session.busyCount = 0;
      lane.sessions.add(session);
      openLanes |= 1L << laneIndex;
      sentCount += count;
    }
  }

  private void adaptBatchSize() {
    if (appliedCount < sentCount) {
      batchSize = Math.max(MIN_BATCH_SIZE, batchSize - Math.ceilDiv(sentCount - appliedCount, 4));
    } else if (sentCount == batchSize) {
      batchSize = Math.min(MAX_BATCH_SIZE, batchSize + 1);
    }
  }

  private void sendBusy(FirmSession session) {
    session.sendResponse(0, 0);
    counters.busyResponses.incrementRelease();
  }

  private Lane getLane(int laneIndex) {
    return requireNonNull(lanes[laneIndex]);
  }

  private final class Lane implements RequestChannel.ResponseHandler {
    final RequestChannel channel;

    /** The sessions with requests in the lane, in the order of those requests. */
    final ArrayDeque<FirmSession> sessions = new ArrayDeque<>(MAX_BATCH_SIZE);

    Lane(RequestChannel channel) {
      this.channel = channel;
    }

    @Override
    public void onResponse(long sequence, int resultCode, int epoch, long step, long detail) {
      FirmSession session = sessions.element();
      boolean isApplied = resultCode != RequestChannel.BUSY;
      appliedCount += isApplied ? 1 : 0;
      // An unbound firm reads the result from the log.
      if (session.state == State.BOUND) {
        // The batch has skipped the requests that had expired.
        while (session.queue.isExpired(session.busyCount, batchNanos)) {
          session.busyCount++;
        }
        if (isApplied) {
          // The applied id has passed those of the earlier requests.
          for (; session.busyCount > 0; session.busyCount--) {
            sendBusy(session);
          }
          session.sendResponse(IngressMessages.packResult(step, resultCode), detail);
        } else {
          session.busyCount++;
        }
      }
      if (--session.laneCount == 0) {
        sessions.remove();
        schedule(session);
      }
    }
  }
}
