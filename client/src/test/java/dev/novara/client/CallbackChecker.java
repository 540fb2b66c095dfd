package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.ReferenceLog.Event;
import dev.novara.client.ReferenceLog.Result;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Records one lane's callbacks, and checks them against the log and the listener's contract. */
final class CallbackChecker implements LaneListener {
  /** Represents a process crash inside a callback. */
  static final class SimulatedCrash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** One line per callback. */
  final List<String> lines = new ArrayList<>();

  private final ReferenceLog log;
  private final int lane;
  private final Map<Long, Result> responses = new TreeMap<>();
  private final Map<Long, Boolean> isResultFinal = new TreeMap<>();
  private final Map<Long, Event> events = new TreeMap<>();
  private final Map<Long, Boolean> isEventFinal = new TreeMap<>();
  private final Set<List<Long>> answeredOrders = new HashSet<>();
  private final Set<String> completedCallbacks = new HashSet<>();
  private final Set<String> currentCallbacks = new HashSet<>();
  private int callbacksUntilCrash = -1;
  private boolean hasGap;

  CallbackChecker(ReferenceLog log, int lane) {
    this.log = log;
    this.lane = lane;
  }

  /** Throws {@link SimulatedCrash} after {@code callbackCount} more callbacks. */
  void scheduleCrash(int callbackCount) {
    callbacksUntilCrash = callbackCount;
  }

  /** From here on, a repeat of the callbacks so far is a violation. */
  void completePoll() {
    completedCallbacks.addAll(currentCallbacks);
    currentCallbacks.clear();
  }

  /** Allows the callbacks of the interrupted poll to repeat. */
  void abandonPoll() {
    currentCallbacks.clear();
  }

  long countRevocations() {
    return isResultFinal.values().stream().filter(isFinal -> !isFinal).count()
        + isEventFinal.values().stream().filter(isFinal -> !isFinal).count();
  }

  /** Checks the totals, once every step is final and {@code requestCount} requests are answered. */
  void verifyAgainstLog(long requestCount) {
    assertThat(responses).hasSize((int) requestCount);
    responses.forEach(
        (sequence, result) ->
            assertThat(isResultFinal.containsKey(sequence))
                .as("outcome of %s", result)
                .isEqualTo(result.code() != Response.BUSY_CODE));
    assertThat(selectFinal(responses, isResultFinal))
        .isEqualTo(log.getResults().stream().filter(this::isOwnRequest).toList());
    assertThat(isEventFinal.keySet()).isEqualTo(events.keySet());
    assertThat(selectFinal(events, isEventFinal))
        .isEqualTo(log.getEvents().stream().filter(this::isOwnEvent).toList());
  }

  @Override
  public void onResponse(Response response) {
    Result previous = responses.put(response.getSequence(), copyResult(response));
    assertThat(previous).isIn(null, copyResult(response));
    if (!response.isBusy()) {
      answeredOrders.add(List.of((long) response.getFirm(), response.getClientOrderId()));
    }
    recordResponse(response.getStatus().name(), response);
  }

  @Override
  public void onFinal(Response response) {
    if (!hasGap) {
      List<Event> ownEvents =
          log.getEvents(response.getStep()).stream().filter(this::isOwnEvent).toList();
      assertThat(ownEvents).as("events before FINAL").allMatch(events::containsValue);
    }
    recordResultOutcome(response, true);
  }

  @Override
  public void onRevoked(Response response) {
    recordResultOutcome(response, false);
  }

  @Override
  public void onFinalityDelayed(Response response) {
    recordResponse("DELAYED", response);
  }

  @Override
  public void onEvent(OrderEvent event) {
    if (event.getClientOrderId() != 0) {
      assertThat(answeredOrders.contains(List.of((long) event.getFirm(), event.getClientOrderId())))
          .as("first response before %s", event)
          .isTrue();
    }
    Event previous = events.put(event.getSequence(), copyEvent(event));
    assertThat(previous).isIn(null, copyEvent(event));
    recordEvent("", event);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    recordEventOutcome(event, true);
  }

  @Override
  public void onEventRevoked(OrderEvent event) {
    recordEventOutcome(event, false);
  }

  @Override
  public void onEventFinalityDelayed(OrderEvent event) {
    recordEvent("DELAYED ", event);
  }

  @Override
  public void onEventGap(long firstStep, long lastStep) {
    hasGap = true;
    lines.add("GAP " + firstStep + "-" + lastStep);
  }

  private void recordResultOutcome(Response response, boolean isFinal) {
    assertThat(responses.get(response.getSequence())).isEqualTo(copyResult(response));
    assertThat(isResultFinal.put(response.getSequence(), isFinal)).isIn(null, isFinal);
    recordResponse(isFinal ? "FINAL" : "REVOKED", response);
  }

  private void recordEventOutcome(OrderEvent event, boolean isFinal) {
    assertThat(events.get(event.getSequence())).isEqualTo(copyEvent(event));
    assertThat(isEventFinal.put(event.getSequence(), isFinal)).isIn(null, isFinal);
    recordEvent(isFinal ? "FINAL " : "REVOKED ", event);
  }

  private void recordResponse(String name, Response response) {
    recordCallback(name + " " + response.getClientOrderId(), response.getSequence());
  }

  private void recordEvent(String prefix, OrderEvent event) {
    recordCallback(
        "%s%s %d %s %d@%d"
            .formatted(
                prefix,
                event.getKind(),
                event.getClientOrderId(),
                event.getSide(),
                event.getQuantity(),
                event.getPrice()),
        event.getSequence());
  }

  private void recordCallback(String line, long sequence) {
    String key = line + " #" + sequence;
    assertThat(completedCallbacks.contains(key) || !currentCallbacks.add(key))
        .as("repeat of %s", key)
        .isFalse();
    lines.add(line);
    if (callbacksUntilCrash >= 0 && callbacksUntilCrash-- == 0) {
      throw new SimulatedCrash();
    }
  }

  private boolean isOwnRequest(Result result) {
    int type = StepBatch.unpackType(result.header());
    return ScriptedVenue.VENUE.getLane(result.getFirm()) == lane
        && type != OrderType.MALFORMED
        && type != OrderType.DISCONNECT_CANCEL
        && type != OrderType.CONTROL;
  }

  private boolean isOwnEvent(Event event) {
    return ScriptedVenue.VENUE.getLane(event.getFirm()) == lane;
  }

  private static <T> List<T> selectFinal(Map<Long, T> values, Map<Long, Boolean> isFinal) {
    return isFinal.keySet().stream().filter(isFinal::get).map(values::get).toList();
  }

  private static Result copyResult(Response response) {
    return new Result(
        response.getEpoch(),
        response.getStep(),
        response.getHeader(),
        response.getClientOrderId(),
        response.getTargetOrderId(),
        response.getPriceQuantity(),
        response.getResultCode(),
        response.getDetail());
  }

  private static Event copyEvent(OrderEvent event) {
    return new Event(
        event.getHeader(), event.getStep(), event.getClientOrderId(), event.getPriceQuantity());
  }
}
