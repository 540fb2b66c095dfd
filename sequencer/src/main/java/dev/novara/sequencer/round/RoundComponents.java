package dev.novara.sequencer.round;

import dev.novara.book.OrderBook;
import dev.novara.protocol.lane.ControlBlock;
import org.agrona.concurrent.NanoClock;

/**
 * What a {@link RoundEngine} shares with its {@link RoundPipeline}. Only one of the two runs at a
 * time.
 *
 * @param appliedCounts for each lane, the count of its applied requests
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared, and the array is shared.
record RoundComponents(
    ControlBlock control,
    NanoClock clock,
    RoundTiming timing,
    LaneSweeper sweeper,
    OrderBook book,
    DecisionWriter decision,
    SeatWriter seatWriter,
    StepQueue queue,
    AdmissionGate gate,
    RoundCounters counters,
    long[] appliedCounts,
    int maxRoundSteps) {}
