package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Reads steps and gateway records from the running replicas, with the operator's key. */
final class FeedRecordSource implements LabelFinder.Source {
  private static final long WAIT_NANOS = 100_000_000;

  private final FeedAccess access;
  private final long minStep;
  private final Map<Integer, Long> firstStepsByLane = new HashMap<>();

  /** {@code minStep} is final, and no trade is after it. */
  FeedRecordSource(FeedAccess access, long minStep) {
    this.access = access;
    this.minStep = minStep;
  }

  @Override
  public long findFirstRecordStep(int firm) {
    return firstStepsByLane.computeIfAbsent(
        access.config().venue().getLane(firm),
        lane -> {
          try (FeedQueries queries = access.openQueries()) {
            return queries.getFirstRecordStep(1L << lane, minStep);
          }
        });
  }

  @Override
  public void readRecords(long firstStep, long lastStep, FeedListener listener) {
    var limitedListener =
        new FeedListener() {
          @Override
          public void onGatewayRecord(
              long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length) {
            if (step <= lastStep) {
              listener.onGatewayRecord(step, timeMicros, firm, buffer, offset, length);
            }
          }

          @Override
          public void onStep(FeedStep step) {
            if (step.getStep() <= lastStep) {
              listener.onStep(step);
            }
          }
        };
    try (FeedClient client = access.openClient(limitedListener)) {
      client.subscribe(firstStep, FeedFilter.GATEWAY, FeedClient.ANY_INCARNATION);
      while (client.getCompleteStep() < lastStep) {
        client.poll(WAIT_NANOS);
        if (client.getFailureCount() >= 2 * access.config().replicas().size()) {
          throw new NovaraException(
              "no replica serves step "
                  + (client.getCompleteStep() + 1)
                  + ": "
                  + client.getLastFailure());
        }
      }
    }
  }
}
