package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;

/**
 * The memory in which one round passes from the ingress thread to the round thread, and on to the
 * egress thread. Each publishes its part with the round's sequence number, which counts from 1.
 */
final class PipelineRound {
  /** One round each is read, matched and queued, and the oldest may not be reported as queued. */
  static final int RING_LENGTH = 4;

  // The fields of sweepReport.
  static final int SWEEP_NANOS = 0;
  static final int READ_NANOS = 1;
  static final int REQUEST_COUNT = 2;
  static final int SHED_COUNT = 3;
  static final int OLDEST_NANOS = 4;
  static final int RECEIVED_COUNT = 5;

  // The fields of matchReport.
  static final int LAST_STEP = 0;
  static final int STEP_COUNT = 1;
  static final int EVENT_COUNT = 2;
  static final int CUTOFF_NANOS = 3;
  static final int IS_LONG_ORDER = 4;
  static final int ALLOWANCE = 5;

  /** Every round with a multiple of this sequence number publishes some counters. */
  private static final int COUNTER_INTERVAL = 32;

  // Written by the ingress thread.
  final RoundBuffer buffer;
  final long[] words;
  final byte[] cursorHints = new byte[Limits.MAX_LANES];
  final Mailbox sweepReport = new Mailbox();

  // Written by the round thread.
  final long[] results;
  final long[] events;
  final Mailbox matchReport = new Mailbox();

  PipelineRound(RoundBuffer buffer, int capacity) {
    this.buffer = buffer;
    words = buffer.getWords();
    results = new long[capacity * OrderBook.WORDS_PER_RESULT];
    events = new long[capacity * OrderBook.MAX_EVENTS_PER_CALL * EventBatch.WORDS_PER_EVENT];
  }

  static PipelineRound getRound(PipelineRound[] ring, long sequence) {
    return ring[(int) sequence & (RING_LENGTH - 1)];
  }

  /** Returns the lane whose counters a round publishes, {@code laneCount} for the totals, or -1. */
  static int getCounterIndex(long sequence, int laneCount) {
    return sequence % COUNTER_INTERVAL == 0
        ? (int) (sequence / COUNTER_INTERVAL % (laneCount + 1))
        : -1;
  }
}
