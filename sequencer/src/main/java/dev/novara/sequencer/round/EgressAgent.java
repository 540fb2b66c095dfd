package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.sequencer.round.RoundCounters.BusyCause;
import org.agrona.concurrent.Agent;

/**
 * The last stage of a {@link RoundPipeline}: it answers a matched round in its slots, commits it,
 * and moves its events and steps to the step queue.
 */
public final class EgressAgent implements Agent {
  // The fields of an outcome.
  static final int IS_WON = 0;
  static final int IS_OWNER = 1;
  static final int CUTOFF_NANOS = 2;
  static final int ALLOWANCE = 3;

  private final Mailbox outcomes;
  private final Mailbox completions;
  private final PipelineRound[] ring;
  private final DecisionWriter decision;
  private final SeatWriter seatWriter;
  private final StepQueue queue;
  private final AdmissionGate gate;
  private final RoundCounters counters;
  private final long[] appliedCounts;
  private final int laneCount;
  private final int boundNanos;
  private final int maxRoundSteps;
  private long sequence = 1;
  private boolean hasClaimedSlots;

  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  /** A round's outcome follows its compare-and-set, and its completion follows all other work. */
  EgressAgent(
      Mailbox outcomes, Mailbox completions, PipelineRound[] ring, RoundComponents components) {
    this.outcomes = outcomes;
    this.completions = completions;
    this.ring = ring;
    decision = components.decision();
    seatWriter = components.seatWriter();
    queue = components.queue();
    gate = components.gate();
    counters = components.counters();
    appliedCounts = components.appliedCounts();
    laneCount = appliedCounts.length;
    boundNanos = components.control().getSettings().boundNanos();
    maxRoundSteps = components.maxRoundSteps();
  }

  @Override
  public int doWork() {
    PipelineRound round = PipelineRound.getRound(ring, sequence);
    if (round.matchReport.readSequence() == sequence) {
      hasClaimedSlots = false;
      finishRound(round);
      completions.publishSequence(sequence++);
      return 1;
    }
    if (!hasClaimedSlots && round.sweepReport.readSequence() == sequence) {
      hasClaimedSlots = true;
      round.buffer.claimSlots();
      return 1;
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "egress";
  }

  private void finishRound(PipelineRound round) {
    Mailbox report = round.matchReport;
    int stepCount = (int) report.getField(PipelineRound.STEP_COUNT);
    boolean isWon = commitRound(round, stepCount);
    if (isWon) {
      queue.writeEvents(round.events, (int) report.getField(PipelineRound.EVENT_COUNT));
      if (stepCount > 0 && report.getField(PipelineRound.IS_LONG_ORDER) == 0) {
        queue.writeSteps(round.words, stepCount);
      }
      round.buffer.recordLatencies(stepCount, decision, boundNanos, counters);
    } else {
      round.buffer.clearResponses(stepCount);
      counters.addBusy(BusyCause.ROLLBACK, stepCount);
    }
    counters.recordPipelinedRound(isWon);
    countRequests(round, stepCount);
  }

  /** Publishes the outcome, and returns false if the round lost. */
  private boolean commitRound(PipelineRound round, int stepCount) {
    long lastStep = round.matchReport.getField(PipelineRound.LAST_STEP);
    long cutoffNanos = round.matchReport.getField(PipelineRound.CUTOFF_NANOS);
    long committedStep = lastStep - stepCount;
    prefetchSink +=
        CacheLines.loadLines(round.results, (long) stepCount * OrderBook.WORDS_PER_RESULT);
    int allowance = queue.getStepAllowance(maxRoundSteps, gate.getStepLimit() - committedStep);
    round.buffer.writeResponses(round.results, stepCount, committedStep, seatWriter.getEpoch());
    // The round thread matches nothing once an outcome has shown that the seat is lost.
    boolean isRedundant =
        stepCount == 0 && (!seatWriter.isOwner() || cutoffNanos <= decision.getCutoffNanos());
    boolean isWon =
        isRedundant || seatWriter.tryCommit(cutoffNanos, lastStep, stepCount, round.cursorHints);
    outcomes.setField(IS_WON, isWon ? 1 : 0);
    outcomes.setField(IS_OWNER, seatWriter.isOwner() ? 1 : 0);
    outcomes.setField(CUTOFF_NANOS, decision.getCutoffNanos());
    outcomes.setField(ALLOWANCE, Math.max(allowance - stepCount, 0));
    outcomes.publishSequence(sequence);
    return isWon;
  }

  private void countRequests(PipelineRound round, int stepCount) {
    Mailbox report = round.sweepReport;
    int requestCount = (int) report.getField(PipelineRound.REQUEST_COUNT);
    counters.addBusy(
        round.matchReport.getField(PipelineRound.ALLOWANCE) < requestCount
            ? BusyCause.FINALITY
            : BusyCause.OVERLOAD,
        (int) report.getField(PipelineRound.SHED_COUNT) + requestCount - stepCount);
    int lane = PipelineRound.getCounterIndex(sequence, laneCount);
    if (lane == laneCount) {
      counters.publishTotals();
    } else if (lane >= 0) {
      counters.publishLane(
          lane, report.getField(PipelineRound.RECEIVED_COUNT), appliedCounts[lane]);
    }
  }
}
