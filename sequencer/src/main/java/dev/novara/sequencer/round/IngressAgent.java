package dev.novara.sequencer.round;

import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/** The first stage of a {@link RoundPipeline}: for each command, it sweeps and copies a round. */
public final class IngressAgent implements Agent {
  // The fields of a command.
  static final int START_NANOS = 0;
  static final int LIMIT = 1;
  static final int CUTOFF_NANOS = 2;
  static final int COMMIT_NANOS = 3;
  static final int PREVIOUS_SWEEP_NANOS = 4;

  private final Mailbox commands;
  private final PipelineRound[] ring;
  private final ControlBlock control;
  private final LaneSweeper sweeper;
  private final RoundTiming timing;
  private final NanoClock clock;
  private final int laneCount;
  private long sequence = 1;
  private int requestCount;
  private boolean hasClaimedLines;

  IngressAgent(Mailbox commands, PipelineRound[] ring, RoundComponents components) {
    this.commands = commands;
    this.ring = ring;
    control = components.control();
    sweeper = components.sweeper();
    timing = components.timing();
    clock = components.clock();
    laneCount = components.appliedCounts().length;
  }

  @Override
  public int doWork() {
    if (commands.readSequence() != sequence) {
      return 0;
    }
    PipelineRound round = PipelineRound.getRound(ring, sequence);
    if (!hasClaimedLines) {
      hasClaimedLines = true;
      round.buffer.claimLines(requestCount);
    }
    long nowNanos = clock.nanoTime();
    if (nowNanos >= commands.getField(START_NANOS)) {
      hasClaimedLines = false;
      reportRound(round, nowNanos, readRound(round.buffer, nowNanos));
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "ingress";
  }

  /** Returns the count of shed requests. */
  private int readRound(RoundBuffer buffer, long sweepNanos) {
    long notification = control.readNotification();
    boolean hasRequests = sweeper.readTails();
    // One request that a guard has answered would void the round.
    long cutoffNanos =
        Math.max(
            commands.getField(CUTOFF_NANOS), DecisionWord.getCutoffNanos(notification, sweepNanos));
    int pendingCount = hasRequests ? sweeper.findOpenLanes(cutoffNanos) : 0;
    int limit = Math.min((int) commands.getField(LIMIT), pendingCount);
    if (pendingCount > limit) {
      sweeper.narrowRequests(
          timing.getOpenShare(commands.getField(PREVIOUS_SWEEP_NANOS), cutoffNanos, sweepNanos),
          Math.ceilDiv(limit, sweeper.getActiveLaneCount()));
    }
    buffer.selectRequests(sweeper, limit);
    int expiredCount = buffer.readRequests(cutoffNanos, commands.getField(COMMIT_NANOS));
    requestCount = buffer.getRequestCount();
    return pendingCount - expiredCount - requestCount;
  }

  private void reportRound(PipelineRound round, long sweepNanos, int shedCount) {
    long readNanos = clock.nanoTime() - sweepNanos;
    Mailbox report = round.sweepReport;
    System.arraycopy(sweeper.getCursorHints(), 0, round.cursorHints, 0, round.cursorHints.length);
    int lane = PipelineRound.getCounterIndex(sequence, laneCount);
    if (lane >= 0 && lane < laneCount) {
      report.setField(PipelineRound.RECEIVED_COUNT, sweeper.updateReceivedCount(lane));
    }
    report.setField(PipelineRound.SWEEP_NANOS, sweepNanos);
    report.setField(PipelineRound.READ_NANOS, readNanos);
    report.setField(PipelineRound.REQUEST_COUNT, requestCount);
    report.setField(PipelineRound.SHED_COUNT, shedCount);
    report.setField(PipelineRound.OLDEST_NANOS, round.buffer.getOldestNanos());
    report.publishSequence(sequence++);
  }
}
