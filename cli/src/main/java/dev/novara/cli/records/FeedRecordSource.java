package dev.novara.cli.records;

import dev.novara.cli.FeedAccess;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.FeedQueries;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/** Reads steps and gateway records from the running replicas, with the operator's key. */
final class FeedRecordSource implements LabelFinder.Source {
  private static final long WAIT_NANOS = 100_000_000;

  private final FeedAccess access;
  private final FeedQueries queries;
  private final long minStep;
  private final Long2LongHashMap firstStepsByFirm = new Long2LongHashMap(-1);

  /** {@code minStep} is final, and no trade is after it. */
  FeedRecordSource(FeedAccess access, FeedQueries queries, long minStep) {
    this.queries = queries;
    this.access = access;
    this.minStep = minStep;
  }

  @Override
  public long findFirstRecordStep(int firm) {
    if (!firstStepsByFirm.containsKey(firm)) {
      int lane = access.config().venue().getLane(firm);
      firstStepsByFirm.put(firm, queries.getFirstRecordStepOfFirm(firm, lane, minStep));
    }
    return firstStepsByFirm.get(firm);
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
