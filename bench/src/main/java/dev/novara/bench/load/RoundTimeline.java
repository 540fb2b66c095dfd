package dev.novara.bench.load;

import dev.novara.book.OrderBook;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Records the duty cycles of a round engine, whose clock it is, so the serving code needs no timer.
 * The last four clock reads of a round precede its sweep, follow the loads of its slots, follow its
 * responses, and follow its compare-and-set.
 */
final class RoundTimeline implements NanoClock, Agent {
  /**
   * A duty cycle that tried to decide. An idle one has only its first and its last clock read.
   *
   * @param startNanos precedes {@code sweepNanos} if the engine first recovered from a stall
   * @param cutoffNanos the cutoff at the sweep
   * @param stepCount 0 for a lost round, and -1 for a cycle without requests
   * @param nextNanos the start of the next duty cycle
   */
  record Cycle(
      long startNanos,
      long sweepNanos,
      long loadedNanos,
      long respondedNanos,
      long commitNanos,
      long cutoffNanos,
      long newCutoffNanos,
      long stepCount,
      long nextNanos) {}

  private static final int CYCLE_WORDS = 9;
  private static final int MAX_CYCLE_COUNT = 1 << 22;
  private static final int READS_PER_ROUND = 4;
  private static final int READ_INDEX_MASK = 7;

  private final ControlBlock control;
  private final OrderBook book;
  private final long[] words = new long[CYCLE_WORDS * MAX_CYCLE_COUNT];
  private final long[] readNanos = new long[READ_INDEX_MASK + 1];
  private final long[] decisions = new long[READ_INDEX_MASK + 1];
  private Agent engine = this;
  private int readCount;
  private int wordCount;
  private boolean isNextTimeDue;

  RoundTimeline(ControlBlock control, OrderBook book) {
    this.control = control;
    this.book = book;
  }

  /** Returns the agent that runs and records {@code newEngine}, whose clock is this timeline. */
  Agent wrapEngine(Agent newEngine) {
    engine = newEngine;
    return this;
  }

  @Override
  public long nanoTime() {
    int index = readCount++ & READ_INDEX_MASK;
    decisions[index] = control.readDecision();
    readNanos[index] = System.nanoTime();
    return readNanos[index];
  }

  @Override
  public int doWork() throws Exception {
    long lastStep = book.getLastStep();
    readCount = 0;
    int workCount = engine.doWork();
    if (isNextTimeDue) {
      words[wordCount - 1] = readNanos[0];
    }
    isNextTimeDue = readCount > 1 && wordCount < words.length;
    if (isNextTimeDue) {
      boolean isRound = workCount > 0 && readCount >= READS_PER_ROUND;
      recordCycle(isRound, isRound ? book.getLastStep() - lastStep : -1);
    }
    return workCount;
  }

  @Override
  public String roleName() {
    return "timeline";
  }

  /** Returns the cycles since the last call. The round thread must have ended. */
  List<Cycle> takeCycles() {
    List<Cycle> cycles = new ArrayList<>();
    for (int index = 0; index < wordCount; ) {
      cycles.add(
          new Cycle(
              words[index++],
              words[index++],
              words[index++],
              words[index++],
              words[index++],
              words[index++],
              words[index++],
              words[index++],
              words[index++]));
    }
    wordCount = 0;
    isNextTimeDue = false;
    return cycles;
  }

  private void recordCycle(boolean isRound, long stepCount) {
    int lastIndex = (readCount - 1) & READ_INDEX_MASK;
    int sweepIndex = isRound ? (readCount - READS_PER_ROUND) & READ_INDEX_MASK : 0;
    long commitNanos = readNanos[lastIndex];
    words[wordCount++] = readNanos[0];
    words[wordCount++] = readNanos[sweepIndex];
    words[wordCount++] = readNanos[(sweepIndex + 1) & READ_INDEX_MASK];
    words[wordCount++] = readNanos[(lastIndex - 1) & READ_INDEX_MASK];
    words[wordCount++] = commitNanos;
    words[wordCount++] = DecisionWord.getLatestCutoffNanos(decisions[sweepIndex], commitNanos);
    words[wordCount++] = DecisionWord.getLatestCutoffNanos(decisions[lastIndex], commitNanos);
    words[wordCount++] = stepCount;
    words[wordCount++] = commitNanos;
  }
}
