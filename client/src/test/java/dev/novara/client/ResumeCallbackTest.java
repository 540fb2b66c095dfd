package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.CallbackChecker.SimulatedCrash;
import dev.novara.protocol.feed.FeedStep;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which callbacks a resumed client makes, and in which order, wherever a callback fails. */
final class ResumeCallbackTest extends ClientStartFixture {
  private static final List<String> RESUME_CALLBACKS =
      List.of(
          "event revoked 1:7",
          "revoked 1:6",
          "replayed 1:2",
          "event 1:3",
          "event final 1:3",
          "final 1:4",
          "replayed 1:5",
          "steps revoked 1:6",
          "replayed 2:6",
          "event 2:7",
          "event final 2:7",
          "steps revoked 2:8");

  private final CallbackRecorder recorder = new CallbackRecorder();

  /** Notes each callback with its epoch and step, unless that callback fails first. */
  private static final class CallbackRecorder implements LaneListener {
    final List<String> callbacks = new ArrayList<>();
    int remainingCallbackCount = -1;

    @Override
    public void onResponse(Response response) {
      recordCallback("response", response.getEpoch(), response.getStep());
    }

    @Override
    public void onFinal(Response response) {
      recordCallback("final", response.getEpoch(), response.getStep());
    }

    @Override
    public void onRevoked(Response response) {
      recordCallback("revoked", response.getEpoch(), response.getStep());
    }

    @Override
    public void onEvent(OrderEvent event) {
      recordCallback("event", event.getEpoch(), event.getStep());
    }

    @Override
    public void onEventFinal(OrderEvent event) {
      recordCallback("event final", event.getEpoch(), event.getStep());
    }

    @Override
    public void onEventRevoked(OrderEvent event) {
      recordCallback("event revoked", event.getEpoch(), event.getStep());
    }

    @Override
    public void onStepsRevoked(RevokedSteps steps) {
      recordCallback("steps revoked", steps.getEpoch(), steps.getFirstStep());
    }

    @Override
    public void onReplayedStep(FeedStep step) {
      recordCallback("replayed", step.getEpoch(), step.getStep());
    }

    private void recordCallback(String name, int epoch, long step) {
      if (remainingCallbackCount-- == 0) {
        throw new SimulatedCrash();
      }
      callbacks.add(name + " " + epoch + ":" + step);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void revocationFollowsTheDeliveryOfItsEvent(int deliveredCount) {
    restOrder();
    ResumePoint point = client.getResumePoint();
    client = venue.openClient(0, 0, state, recorder, createOptions());
    for (int count = 0; count < 3; count++) {
      sendOpenFill();
    }
    recorder.remainingCallbackCount = deliveredCount;
    assertThatThrownBy(this::pollClient).isInstanceOf(SimulatedCrash.class);
    venue.failOver(0, 1, 1);
    openRecordedClient(point, 3);
    settle();
    for (int step = 2; step <= 4; step++) {
      assertThat(recorder.callbacks)
          .containsSubsequence("event 1:" + step, "event revoked 1:" + step)
          .containsOnlyOnce("event revoked 1:" + step);
    }
  }

  @Test
  void revocationFollowsTheDeliveryOfItsResponse() {
    settle();
    ResumePoint point = client.getResumePoint();
    client = venue.openClient(0, 0, state, recorder, createOptions());
    client.offer(createOrder());
    recorder.remainingCallbackCount = 0;
    assertThatThrownBy(this::pollClient).isInstanceOf(SimulatedCrash.class);
    venue.failOver(0, 1, 0);
    openRecordedClient(point, 3);
    settle();
    assertThat(recorder.callbacks)
        .containsExactly("response 1:1", "revoked 1:1", "steps revoked 1:1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 1001})
  void resumeEndsEveryOpenResultAndReportsAnEpochBeforeItReplaysTheNext(int recordsPerPoll) {
    openRecordedClient(leaveMixedStepsOpen(), recordsPerPoll);
    settle();
    assertResumeCallbacks(recorder.callbacks);
    assertThat(recorder.callbacks).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void failureOfEachCallbackOfAResumeLosesNone(boolean isKilled, boolean isResumedAgain) {
    ResumePoint point = leaveMixedStepsOpen();
    byte[] initialBytes = state.toArray(ValueLayout.JAVA_BYTE);
    for (int callbackIndex = 0; callbackIndex < RESUME_CALLBACKS.size(); callbackIndex++) {
      state.copyFrom(MemorySegment.ofArray(initialBytes));
      recorder.callbacks.clear();
      recorder.remainingCallbackCount = callbackIndex;
      openRecordedClient(point, 1001);
      assertThatThrownBy(this::settle).isInstanceOf(SimulatedCrash.class);
      if (isResumedAgain) {
        openRecordedClient(point, 1001);
      } else if (isKilled) {
        client = venue.openClient(0, 0, state, recorder, createOptions().setFeed(createFeed()));
      }
      settle();
      assertResumeCallbacks(recorder.callbacks.stream().distinct().toList());
      if (!isKilled) {
        assertThat(recorder.callbacks).doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void requestOfAnotherProgramAfterTheProbeDoesNotFailTheResume() {
    restOrder();
    var feed = new ScriptedFeed(venue, 0, () -> 1001);
    feed.setReachable(false);
    client = openClient(createOptions().setFeed(feed).setResumeStep(1));
    settle();
    venue.failOver(1, 0, venue.log.getLastStep());
    venue.finalizeAll();
    sendAsOtherProgram();
    venue.finalizeAll();
    lines.clear();
    feed.setReachable(true);
    settle();
    assertThat(lines).startsWith("REPLAYED 1");
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void deliveredEventStepPrecedesAnEventWhoseCallbackFailed() {
    restOrder();
    client = venue.openClient(0, 0, state, recorder, createOptions());
    for (int count = 0; count < 3; count++) {
      fillOrder();
    }
    recorder.remainingCallbackCount = 1;
    assertThatThrownBy(this::settle).isInstanceOf(SimulatedCrash.class);
    assertThat(client.getDeliveredEventStep()).isEqualTo(2);
    settle();
    assertThat(client.getDeliveredEventStep()).isEqualTo(4);
  }

  @Test
  void deliveredEventStepPrecedesAGapThatWasNotReported() {
    restOrder();
    fillOrder();
    loseState();
    client = venue.openClient(0, 0, state, _ -> {}, createOptions());
    assertThatThrownBy(this::settle).isInstanceOf(EventGapException.class);
    assertThat(client.getDeliveredEventStep()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void defaultListenerCannotMissRevokedStepsWhoseStateIsLost(boolean isOldCopy) {
    restOrder();
    byte[] flushedBytes = state.toArray(ValueLayout.JAVA_BYTE);
    ResumePoint point = client.getResumePoint();
    client.offer(createOrder());
    pollClient();
    venue.reboot(1);
    loseState();
    LaneClientOptions options = createOptions().setFeed(createFeed()).setResumePoint(point);
    if (isOldCopy) {
      state.copyFrom(MemorySegment.ofArray(flushedBytes));
      state.set(ValueLayout.JAVA_LONG, BOOT_ID_OFFSET, 1);
    }
    for (int count = 0; count < 2; count++) {
      client = venue.openClient(0, 0, state, _ -> {}, options);
      assertThatThrownBy(this::settle).hasMessageContainingAll("epoch 1 from step 2", "override");
      assertThatThrownBy(client::poll).isInstanceOf(IllegalStateException.class);
      assertThat(client.getResumePoint().getStep()).isEqualTo(2);
      client.close();
    }
    client = venue.openClient(0, 0, state, recorder, options);
    settle();
    assertThat(recorder.callbacks).containsExactly("steps revoked 1:2");

    client = venue.openClient(0, 0, state, _ -> {}, createOptions().setFeed(createFeed()));
    settle();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void defaultListenerCannotMissRevokedStepsOfAnOldStateFileWithoutAResumeStep(boolean hasFeed) {
    restOrder();
    byte[] flushedBytes = state.toArray(ValueLayout.JAVA_BYTE);
    client.offer(createOrder());
    pollClient();
    venue.reboot(1);
    loseState();
    state.copyFrom(MemorySegment.ofArray(flushedBytes));
    state.set(ValueLayout.JAVA_LONG, BOOT_ID_OFFSET, 1);

    LaneClientOptions options = hasFeed ? createOptions().setFeed(createFeed()) : createOptions();

    for (int count = 0; count < 2; count++) {
      client = venue.openClient(0, 0, state, _ -> {}, options);
      for (int pollCount = 0; pollCount < 3; pollCount++) {
        assertThatThrownBy(this::settle).isInstanceOf(RevokedStepsException.class);
        for (int tick = 0; tick < SETTLE_TICKS; tick++) {
          venue.tick();
        }
      }
      client.close();
    }
    client = venue.openClient(0, 0, state, recorder, options);
    settle();
    assertThat(recorder.callbacks).containsExactly("steps revoked 1:2");

    client = venue.openClient(0, 0, state, _ -> {}, options);
    settle();
    venue.failOver(0, 1, venue.log.getLastStep());
    settle();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void defaultListenerAcceptsRevokedStepsThatItsStateNamesOrThatPrecedeItsPoint() {
    ResumePoint point = leaveStepsOpen();
    venue.failOver(0, 1, 3);
    LaneClientOptions options = createOptions().setFeed(createFeed());
    client = venue.openClient(0, 0, state, _ -> {}, options.setResumePoint(point));
    restOrder();
    loseState();
    client =
        venue.openClient(0, 0, state, _ -> {}, options.setResumePoint(client.getResumePoint()));
    settle();
    venue.failOver(0, 0, venue.log.getLastStep());
    settle();
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void defaultListenerCannotMissRevokedStepsOfAResumeOnAnotherHost() {
    LaneClientOptions options = loseResultOnAnotherHost();

    client = venue.openClient(0, 0, state, _ -> {}, options);
    assertThatThrownBy(this::settle).hasMessageContainingAll("epoch 2 from step 3", "override");
    client.close();

    client = venue.openClient(0, 0, state, _ -> {}, options);
    assertThatThrownBy(this::settle).isInstanceOf(RevokedStepsException.class);
  }

  @Test
  void defaultListenerCannotMissRevokedStepsOfAnotherHostAfterAnInterruptedResume() {
    LaneClientOptions options = loseResultOnAnotherHost();
    venue.openClient(0, 0, state, _ -> {}, options).close();

    client = venue.openClient(0, 0, state, _ -> {}, options);

    assertThatThrownBy(this::settle).isInstanceOf(RevokedStepsException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void defaultListenerCannotMissRevokedStepsOfAClientThatDidNotResume(int host) {
    restOrder();
    client.close();
    if (host == 1) {
      venue.failOver(1, 0, 1);
    }
    client = venue.openClient(host, 0, venue.allocateState(createOptions()), this, createOptions());
    settle();
    sendRequest(createOrder());
    venue.failOver(0, 1, 1);

    client =
        venue.openClient(
            0, 0, state, _ -> {}, createOptions().setFeed(createFeed()).setResumeStep(1));

    assertThatThrownBy(this::settle)
        .hasMessageContaining("epoch %d from step 2".formatted(host + 1));
  }

  @Test
  void defaultListenerCannotMissTheStepsOfAnEpochThatNeverBecameFinal() {
    restOrder();
    venue.initialPromise = 2;
    venue.failOver(0, 1, 1);

    client =
        venue.openClient(
            0, 0, state, _ -> {}, createOptions().setFeed(createFeed()).setResumeStep(1));

    assertThatThrownBy(this::settle).hasMessageContaining("before epoch 3");
  }

  @Test
  void defaultListenerAcceptsEpochsThatItsUnchangedLaneHasServed() {
    restOrder();
    client.close();
    venue.failOver(0, 1, 1);
    venue.failOver(0, 0, 1);
    venue.failOver(0, 1, 1);

    client =
        venue.openClient(
            0, 0, state, _ -> {}, createOptions().setFeed(createFeed()).setResumeStep(1));
    settle();

    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  @Test
  void defaultListenerCannotMissAFillThatOnlyACopyOfItsStateReceived() {
    restOrder();
    client.close();
    MemorySegment copy = venue.allocateState(createOptions()).copyFrom(state);
    client = venue.openClient(0, 0, copy, this, createOptions());
    sendOpenFill();
    pollClient();
    venue.failOver(0, 1, 1);

    client =
        venue.openClient(
            0, 0, state, _ -> {}, createOptions().setFeed(createFeed()).setResumeStep(1));

    assertThatThrownBy(this::settle).hasMessageContaining("epoch 1 from step 2");
  }

  @Test
  void defaultListenerAcceptsFailoversToAnotherHostWithoutAResume() {
    restOrder();
    client.close();
    venue.failOver(1, 0, 1);
    venue.failOver(0, 1, 1);

    client = venue.openClient(0, 0, state, _ -> {}, createOptions().setFeed(createFeed()));
    settle();

    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
  }

  /** Resumes on host 1 with another state, where the probe is step 2 and step 3 is revoked. */
  private LaneClientOptions loseResultOnAnotherHost() {
    restOrder();
    LaneClientOptions options = createOptions().setFeed(createFeed()).setResumeStep(1);
    client.close();
    venue.failOver(1, 0, 1);
    client = venue.openClient(1, 0, venue.allocateState(createOptions()), this, options);
    settle();
    sendRequest(createOrder());
    venue.failOver(0, 1, 2);
    return options;
  }

  @Test
  void resumePointStaysBeforeTheEndOfAnEpochUntilItsRevocationsAreDelivered() {
    restOrder();
    for (int count = 0; count < 7; count++) {
      sendRequest(createOrder());
    }
    venue.failOver(0, 1, 1);
    LaneClient other =
        venue.openClient(0, 1, venue.allocateState(createOptions()), _ -> {}, createOptions());
    for (int count = 0; count < 5; count++) {
      venue.finalizeAll();
      runTicks();
      other.poll();
      other.offer(request.setOrder(1, ++lastId, RequestType.LIMIT, Side.BUY, 1, 1));
    }

    for (int count = 0; count < 100 && client.hasOpenResults(); count++) {
      assertThat(client.getResumePoint().getStep()).isEqualTo(2);
      client.poll(venue.clock.nanoTime(), 1);
    }

    assertThat(client.hasOpenResults()).isFalse();
    assertThat(client.getResumePoint().getStep()).isGreaterThan(2);
  }

  private void assertResumeCallbacks(List<String> callbacks) {
    assertThat(callbacks)
        .containsExactlyInAnyOrderElementsOf(RESUME_CALLBACKS)
        .startsWith("event revoked 1:7", "revoked 1:6")
        .containsSubsequence(
            "event 1:3", "final 1:4", "steps revoked 1:6", "replayed 2:6", "event 2:7");
    assertThat(client.getConnectionState()).isEqualTo(ConnectionState.CONNECTED);
    assertThat(client.hasOpenResults()).isFalse();
  }

  /**
   * Leaves orders open at steps 2, 5 and 6, fills at steps 3 and 7, and a malformed request at step
   * 4. Epoch 2 replaces steps 6 and 7 with another order and another fill.
   */
  private ResumePoint leaveMixedStepsOpen() {
    restOrder();
    ResumePoint point = client.getResumePoint();
    sendRequest(createOrder());
    sendOpenFill();
    sendRequest(request.setCancel(0, 0, 0));
    sendRequest(createOrder());
    sendRequest(createOrder());
    sendOpenFill();
    pollClient();
    venue.failOver(1, 0, 5);
    venue.finalizeAll();
    sendAsOtherProgram();
    runTicks();
    LaneClient taker =
        venue.openClient(1, 1, venue.allocateState(createOptions()), _ -> {}, createOptions());
    taker.offer(request.setOrder(1, ++lastId, RequestType.MARKET, Side.BUY, 0, 1));
    runTicks();
    venue.failOver(0, 1, 7);
    venue.finalizeAll();
    return point;
  }

  private void sendRequest(OrderRequest nextRequest) {
    assertThat(client.offer(nextRequest)).isEqualTo(OfferResult.ENQUEUED);
    pollClient();
  }

  /** Sends an order on lane 0 of host 1. */
  private void sendAsOtherProgram() {
    runTicks();
    LaneClient other =
        venue.openClient(1, 0, venue.allocateState(createOptions()), _ -> {}, createOptions());
    assertThat(other.offer(createOrder())).isEqualTo(OfferResult.ENQUEUED);
    runTicks();
  }

  private void openRecordedClient(ResumePoint point, int recordsPerPoll) {
    var feed = new ScriptedFeed(venue, 0, () -> recordsPerPoll);
    client =
        venue.openClient(
            0, 0, state, recorder, createOptions().setFeed(feed).setResumePoint(point));
  }
}
