package dev.novara.client.events;

import dev.novara.client.ReplicaFeed;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.lane.EventWords;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a {@link FeedClient}'s records into the words that the lane's rings would have held. */
public final class FeedClientAdapter implements ReplicaFeed, FeedListener {
  private final Function<FeedListener, FeedClient> clientFactory;
  private final EventBatch singleEvent = new EventBatch(1);
  private final EventWords.Consumer ownEventFilter = this::forwardOwnEvent;
  private FeedClient client;
  private @Nullable Handler handler;

  public FeedClientAdapter(Function<FeedListener, FeedClient> clientFactory) {
    this.clientFactory = clientFactory;
    client = clientFactory.apply(this);
  }

  @Override
  public void subscribe(long firstStep, Handler handler) {
    startSubscription(firstStep, FeedFilter.OWN_LANE, handler);
  }

  @Override
  public void subscribeWithRejections(long firstStep, Handler handler) {
    startSubscription(firstStep, FeedFilter.OWN_LANE_AND_REJECTIONS, handler);
  }

  @Override
  public void subscribeToFinality(Handler handler) {
    startSubscription(1, FeedFilter.FINALITY_ONLY, handler);
  }

  @Override
  public void unsubscribe() {
    client.unsubscribe();
  }

  @Override
  public void poll() {
    client.poll(0);
  }

  @Override
  public boolean isCurrent() {
    return client.isCurrent();
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public void onStep(FeedStep step) {
    getHandler().onStep(step);
  }

  @Override
  public void onEvent(FeedEvent event) {
    EventWords.split(event.getEpoch(), event.copyTo(singleEvent), 0, ownEventFilter);
  }

  @Override
  public void onProgress(long step) {
    getHandler().onProgress(step);
  }

  @Override
  public void onFinality(long finalStep, EpochHistory history) {
    getHandler().onFinality(finalStep, history);
  }

  private void startSubscription(long firstStep, FeedFilter filter, Handler newHandler) {
    if (client.isClosed()) {
      client = clientFactory.apply(this);
    }
    handler = newHandler;
    // The lane client checks the history against its state.
    client.subscribe(firstStep, filter, FeedClient.ANY_INCARNATION);
  }

  private void forwardOwnEvent(long header, long step, long orderId, long priceQuantity) {
    if (EventWords.unpackFirm(header) != FeedRecord.HIDDEN_FIRM) {
      getHandler().onEvent(header, step, orderId, priceQuantity);
    }
  }

  private Handler getHandler() {
    return Objects.requireNonNull(handler);
  }
}
