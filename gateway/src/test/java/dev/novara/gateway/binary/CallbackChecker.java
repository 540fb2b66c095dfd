package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import dev.novara.client.TradingListener;
import dev.novara.protocol.feed.FeedStep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Checks the order of one client's callbacks, and records the final ones. */
final class CallbackChecker implements TradingListener {
  /** A request or an event. */
  record Entry(int epoch, long step, long orderId) {}

  final List<Entry> finalRequests = new ArrayList<>();
  final List<Entry> finalEvents = new ArrayList<>();
  final List<Long> busyIds = new ArrayList<>();
  final List<String> gaps = new ArrayList<>();
  long responseCount;
  long replayedStepCount;
  long revokedCount;

  /** Runs first in each callback. */
  Runnable hook = () -> {};

  private final ArrayDeque<Entry> openResults = new ArrayDeque<>();
  private final ArrayDeque<Entry> openEvents = new ArrayDeque<>();
  private long eventCount;

  @Override
  public void onResponse(Response response) {
    hook.run();
    assertThat(response.getSequence()).isEqualTo(responseCount++);
    if (response.isBusy()) {
      busyIds.add(response.getClientOrderId());
    } else {
      openResults.add(createEntry(response));
    }
  }

  @Override
  public void onFinal(Response response) {
    hook.run();
    assertThat(createEntry(response)).isEqualTo(openResults.poll());
    assertThat(openEvents.isEmpty() || openEvents.peek().step > response.getStep()).isTrue();
    finalRequests.add(createEntry(response));
  }

  @Override
  public void onRevoked(Response response) {
    hook.run();
    assertThat(createEntry(response)).isEqualTo(openResults.poll());
    revokedCount++;
  }

  @Override
  public void onEvent(OrderEvent event) {
    hook.run();
    assertThat(event.getSequence()).isEqualTo(eventCount++);
    openEvents.add(createEntry(event));
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    hook.run();
    assertThat(createEntry(event)).isEqualTo(openEvents.poll());
    finalEvents.add(createEntry(event));
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    hook.run();
    assertThat(createEntry(event)).isEqualTo(openEvents.poll());
    revokedCount++;
  }

  @Override
  public void onReplayedStep(FeedStep step) {
    hook.run();
    replayedStepCount++;
    finalRequests.add(new Entry(step.getEpoch(), step.getStep(), step.getClientOrderId()));
  }

  @Override
  public void onEventGap(long firstStep, long lastStep) {
    gaps.add(firstStep + "-" + lastStep);
  }

  private static Entry createEntry(Response response) {
    return new Entry(response.getEpoch(), response.getStep(), response.getClientOrderId());
  }

  private static Entry createEntry(OrderEvent event) {
    return new Entry(event.getEpoch(), event.getStep(), event.getClientOrderId());
  }
}
