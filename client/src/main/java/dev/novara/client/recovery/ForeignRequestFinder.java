package dev.novara.client.recovery;

import dev.novara.client.RefilledRequest;
import dev.novara.client.RequestType;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Finds the requests that another program sent on this lane, on another host. Their epoch is in no
 * ring here, so the feed delivers them.
 */
public final class ForeignRequestFinder {
  private final OpenQueue results;
  private final Consumer<RefilledRequest> handler;
  private final ArrayDeque<RefilledRequest> candidates = new ArrayDeque<>();

  /** A refill that starts again repeats steps. */
  private long lastStep;

  public ForeignRequestFinder(OpenQueue results, Consumer<RefilledRequest> handler) {
    this.results = results;
    this.handler = handler;
  }

  public void addStep(FeedStep step) {
    if (step.getStep() > lastStep && RequestType.fromCode(step.getType()) != RequestType.INVALID) {
      lastStep = step.getStep();
      candidates.add(RefilledRequest.copyOf(step));
    }
  }

  /**
   * Reports the foreign requests up to {@code safeStep}, before the event position passes it. The
   * client's own requests up to there are then open results.
   */
  public void reportRequests(long safeStep) {
    while (!candidates.isEmpty() && candidates.getFirst().step() <= safeStep) {
      RefilledRequest request = candidates.removeFirst();
      if (!results.containsEntry(request.epoch(), request.step())) {
        handler.accept(request);
      }
    }
  }
}
