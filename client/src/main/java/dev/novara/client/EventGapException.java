package dev.novara.client;

/** What {@link LaneListener#onEventGap} throws unless it is overridden. */
public final class EventGapException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  EventGapException(long firstStep, long lastStep) {
    super(
        ("events of steps %d to %d may be missing: to receive them, open the client with setFeed and"
                + " setResumeStep(%1$d); to continue without them, override onEventGap")
            .formatted(firstStep, lastStep));
  }
}
