package dev.novara.client;

/** What {@link LaneListener#onEventGap} throws unless it is overridden. */
final class EventGapException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  EventGapException(long firstStep, long lastStep) {
    super(
        "events of steps %d to %d are missing: configure a feed, or override onEventGap"
            .formatted(firstStep, lastStep));
  }
}
