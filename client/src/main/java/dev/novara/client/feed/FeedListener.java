package dev.novara.client.feed;

import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedStep;
import org.agrona.DirectBuffer;

/**
 * Receives a subscription's records once each, in order: a step, then its events. The flyweights
 * are valid only during the call. A callback may call every method of its client but {@link
 * FeedClient#poll}. One that throws is repeated by a later poll; {@link #onProgress} and {@link
 * #onFinality} possibly with a later step.
 */
public interface FeedListener {
  /**
   * Precedes the records of {@code step}, whose time it has. It needs {@code FeedFilter.GATEWAY}.
   */
  default void onGatewayRecord(
      long step, long timeMicros, int firm, DirectBuffer buffer, int offset, int length) {}

  default void onStep(FeedStep step) {}

  default void onEvent(FeedEvent event) {}

  /** Every record of the steps up to {@code step} that passes the filter has been delivered. */
  default void onProgress(long step) {}

  /**
   * The final position or the final epoch history advanced. {@code finalStep} may be ahead of the
   * delivered records. {@code history} names the epoch of every step up to it.
   */
  default void onFinality(long finalStep, EpochHistory history) {}
}
