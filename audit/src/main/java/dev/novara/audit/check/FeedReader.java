package dev.novara.audit.check;

import dev.novara.audit.check.LogStep.Event;
import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Request;
import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedListener;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Credentials;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on each step once its events are complete. */
final class FeedReader implements FeedListener {
  private final Consumer<LogStep> consumer;
  private @Nullable LogStep incompleteStep;

  private FeedReader(Consumer<LogStep> consumer) {
    this.consumer = consumer;
  }

  static FeedClient subscribe(
      Credentials credentials,
      List<InetSocketAddress> addresses,
      long firstStep,
      Consumer<LogStep> consumer) {
    FeedClient client = FeedClient.create(credentials, addresses, new FeedReader(consumer));
    client.subscribe(firstStep, FeedFilter.ALL, FeedClient.ANY_INCARNATION);
    return client;
  }

  /** Returns an address list with which a client can reach the replica at {@code address} only. */
  static List<InetSocketAddress> restrictTo(InetSocketAddress address) {
    return Collections.nCopies(ClusterCheck.REPLICA_COUNT, address);
  }

  @Override
  public void onStep(FeedStep step) {
    completeStep();
    var request =
        new Request(
            step.getFirm(),
            step.getType(),
            step.getFlags(),
            step.getClientOrderId(),
            step.getTargetOrderId(),
            step.getPrice(),
            step.getQuantity());
    var outcome =
        new Outcome(
            step.getResultCode(),
            step.getResultDetail(),
            step.getRemovedPrice(),
            new ArrayList<>());
    incompleteStep =
        new LogStep(step.getStep(), step.getEpoch(), step.getTimeMicros(), request, outcome);
  }

  @Override
  public void onEvent(FeedEvent event) {
    LogStep step = incompleteStep;
    if (step == null || step.step() != event.getStep() || step.epoch() != event.getEpoch()) {
      throw new IllegalStateException("an event of step " + event.getStep() + " follows " + step);
    }
    boolean hasMaker = event.getKind() != Event.COMPLETION;
    step.outcome()
        .events()
        .add(
            new Event(
                event.getKind(),
                event.getTakerFirm(),
                event.getTakerOrderId(),
                hasMaker ? event.getMakerFirm() : 0,
                hasMaker ? event.getMakerOrderId() : 0,
                hasMaker ? event.getMakerSide() : 0,
                event.getPrice(),
                event.getQuantity()));
  }

  @Override
  public void onProgress(long step) {
    if (incompleteStep != null && incompleteStep.step() <= step) {
      completeStep();
    }
  }

  private void completeStep() {
    if (incompleteStep != null) {
      consumer.accept(incompleteStep);
      incompleteStep = null;
    }
  }
}
