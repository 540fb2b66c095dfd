package dev.novara.sequencer.control;

import dev.novara.book.VenueControls;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.VenueLimit;
import java.util.EnumMap;
import java.util.Map;

/**
 * Logs the protocol version of a new venue, each limit of the cluster file that the log has never
 * set, and the interval of a price band that has none. It runs on the round thread, so that these
 * steps precede the first request of the epoch.
 */
public final class InitialLimits {
  private final ControlStep[] steps;
  private final VenueLimit[] limits;
  private final VenueControls controls;
  private final VenueStepSink sink;
  private volatile int completedEpoch;

  public InitialLimits(Map<VenueLimit, Long> values, VenueControls controls, VenueStepSink sink) {
    this.controls = controls;
    this.sink = sink;
    Map<VenueLimit, Long> enabledValues = new EnumMap<>(VenueLimit.class);
    enabledValues.putAll(values);
    enabledValues.values().removeIf(value -> value == VenueLimit.NONE);
    limits = enabledValues.keySet().toArray(VenueLimit[]::new);
    steps =
        enabledValues.entrySet().stream()
            .map(entry -> ControlStep.createVenueLimit(entry.getKey(), entry.getValue()))
            .toArray(ControlStep[]::new);
  }

  /** Starts the newest version. Call it instead of the next method while the log has no step. */
  public void requestVersionStart() {
    sink.requestControl(ControlStep.createVersionStart(ProtocolVersions.SUPPORTED.max()));
  }

  /** Requests the next missing limit. Call it before each round of {@code epoch}. */
  public void requestMissingLimit(int epoch) {
    if (completedEpoch == epoch) {
      return;
    }
    for (int index = 0; index < limits.length; index++) {
      if (controls.getVenueLimit(limits[index]) == VenueLimit.UNSET) {
        sink.requestControl(steps[index]);
        return;
      }
    }
    long widthBps = controls.getVenueLimit(VenueLimit.PRICE_BAND_BPS);
    if (widthBps > VenueLimit.NONE && !controls.hasBandInterval()) {
      sink.requestControl(ControlStep.createVenueLimit(VenueLimit.PRICE_BAND_BPS, widthBps));
      return;
    }
    completedEpoch = epoch;
  }

  /** Returns whether {@code epoch} needs no further step of this class. Any thread may call it. */
  boolean isComplete(int epoch) {
    return completedEpoch == epoch;
  }
}
