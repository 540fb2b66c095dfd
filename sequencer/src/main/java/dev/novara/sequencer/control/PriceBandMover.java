package dev.novara.sequencer.control;

import dev.novara.book.OrderBook;
import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import java.util.concurrent.TimeUnit;

/**
 * Logs {@link ControlKind#MOVE_PRICE_BAND} once all samples of the book in one interval of logged
 * time require a move in the same direction. Each move, epoch, halt and setting of the band
 * restarts the interval. The round thread calls {@link #sampleBook}, and the replication thread the
 * other methods.
 */
public final class PriceBandMover {
  private static final long SAMPLE_INTERVAL_MICROS = 100_000;

  private final VenueControls controls;
  private final ControlSubmitter submitter;

  /** While it is true, the round thread owns the two sampled fields. */
  private volatile boolean isSampleRequested;

  private int sampledReferencePrice;
  private int sampledDistance;

  private long requestMicros;

  /** The sign of all sampled distances since {@link #directionStartMicros}. */
  private int direction;

  private long directionStartMicros;
  private boolean isMoveOpen;
  private long bandResetCount;

  /** Whether the last sample was requested after the last restart of the interval. */
  private boolean isSampleCurrent;

  PriceBandMover(VenueControls controls, ControlSubmitter submitter) {
    this.controls = controls;
    this.submitter = submitter;
  }

  /** Samples {@code book} if a sample is requested. Call it between rounds. */
  public void sampleBook(OrderBook book) {
    if (isSampleRequested) {
      sampledReferencePrice = book.getBandReferencePrice();
      sampledDistance = controls.isHalted() ? 0 : book.findBandMove();
      isSampleRequested = false;
    }
  }

  /** Returns the count of submitted steps. */
  int poll(long logTimeMicros) {
    // The submitter takes no move while a control is open, so none can follow an uncounted one.
    if (bandResetCount != submitter.getBandResetCount()) {
      bandResetCount = submitter.getBandResetCount();
      isSampleCurrent = false;
    }
    if (isMoveOpen
        || (isSampleCurrent && logTimeMicros - requestMicros < SAMPLE_INTERVAL_MICROS)
        || isSampleRequested) {
      return 0;
    }
    int newDirection = isSampleCurrent ? Integer.signum(sampledDistance) : 0;
    if (newDirection != direction) {
      direction = newDirection;
      directionStartMicros = logTimeMicros;
    }
    long intervalMicros = TimeUnit.MILLISECONDS.toMicros(controls.getBandIntervalMillis());
    if (direction != 0
        && intervalMicros > 0
        && logTimeMicros - directionStartMicros >= intervalMicros) {
      int price = sampledReferencePrice + sampledDistance;
      var move = new ControlStep(ControlKind.MOVE_PRICE_BAND, 0, 0, price);
      if (submitter.trySubmit(move, (_, _) -> reset())) {
        isMoveOpen = true;
        return 1;
      }
    }
    requestMicros = logTimeMicros;
    isSampleCurrent = true;
    isSampleRequested = true;
    return 0;
  }

  void reset() {
    isMoveOpen = false;
    isSampleCurrent = false;
  }
}
