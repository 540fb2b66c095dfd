package dev.novara.replica.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds a resting order's trade among the records of one step, and then queues the query that signs
 * it. The log holds no trades, so a subscription supplies the records, by a replay if necessary.
 */
final class FillSearch {
  private final FeedRequest request;
  private final QueryQueue queue;
  private final Query query;
  private final FeedEvent trade = new FeedEvent();
  private boolean isEnded;

  FillSearch(FeedRequest request, QueryQueue queue, Function<FillSearch, byte[]> signer) {
    this.request = request;
    this.queue = queue;
    query = new Query(0, () -> signer.apply(this));
  }

  Query getQuery() {
    return query;
  }

  FeedEvent getTrade() {
    return trade;
  }

  boolean isEnded() {
    return isEnded || query.getError() != null;
  }

  FeedRequest createSubscriptionRequest() {
    int filter = FeedMessages.encodeEnum(FeedFilter.OWN_LANE);
    return new FeedRequest(FeedRequest.SUBSCRIBE, filter, request.requestId(), request.step(), 0);
  }

  /** Takes what would be a RECORDS message of {@code length} bytes. */
  void scanRecords(DirectBuffer message, int length) {
    for (int offset = FeedMessages.RECORDS_OFFSET; offset < length; offset += FeedRecord.BYTES) {
      trade.wrap(message, offset);
      if (trade.getStep() == request.step()
          && trade.getKind() == EventBatch.TRADE
          && trade.getMakerFirm() == request.option()
          && trade.getMakerOrderId() == request.argument()) {
        byte[] copy = new byte[FeedRecord.BYTES];
        message.getBytes(offset, copy);
        trade.wrap(new UnsafeBuffer(copy), 0);
        submitQuery();
        return;
      }
    }
    if (message.getLong(FeedMessages.STEP_OFFSET, LITTLE_ENDIAN) >= request.step()) {
      query.fail(FeedError.NO_SUCH_FILL);
    }
  }

  private void submitQuery() {
    isEnded = true;
    try {
      queue.submitQuery(query);
    } catch (RequestRefusedException exception) {
      query.fail(exception.getError());
    }
  }
}
