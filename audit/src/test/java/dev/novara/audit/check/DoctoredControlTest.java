package dev.novara.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.audit.check.LogStep.Outcome;
import dev.novara.audit.record.Request;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.LaneOwner;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants errors in the times of steps, the moves of the price band and lane grants. */
class DoctoredControlTest extends CorrectHistory {
  private static final ControlStep MOVE = new ControlStep(ControlKind.MOVE_PRICE_BAND, 0, 0, 110);

  @Test
  void acceptsOneBandMoveInEachInterval() {
    setBand(1_000, 5);
    appendControl(6_000, MOVE);
    appendControl(11_000, MOVE);
    assertThat(checkHistory()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5, 5999, 11000", "5, 6000, 10999", "0, 6000, 11000"})
  void rejectsAnEarlyBandMove(int intervalMillis, long firstMicros, long secondMicros) {
    setBand(1_000, intervalMillis);
    appendControl(firstMicros, MOVE);
    appendControl(secondMicros, MOVE);
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void permitsOnlyOneMoveUnderThePreviousInterval() {
    setBand(1_000, 5);
    setBand(6_000, 50);
    appendControl(6_000, MOVE);
    appendControl(11_000, MOVE);
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void acceptsTheTickSizeOfAGatewayOnlyOnce() {
    var control = new ControlStep(ControlKind.SET_TICK_SIZE, 0, 0, TICK_SIZE_CODE);
    appendControl(0, control);
    assertThat(checkHistory()).isEmpty();
    appendControl(0, control);
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsATickSizeThatNoGatewayHas() {
    appendControl(0, new ControlStep(ControlKind.SET_TICK_SIZE, 0, 0, TICK_SIZE_CODE + 1));
    assertThat(checkHistory()).containsExactly(Promise.CONTROLS);
  }

  @Test
  void rejectsADecreasingStepTime() {
    setBand(1_000, 5);
    setBand(999, 6);
    assertThat(checkHistory()).containsExactly(Promise.P5);
  }

  @Test
  void acceptsASecondUserAfterTheLastHostHasEndedTheGrant() {
    appendGrant(ControlKind.GRANT_LANE, new LaneOwner(1, 0b11), ResultCode.ACCEPTED);
    appendGrant(ControlKind.END_LANE_GRANT, new LaneOwner(1, 0b01), ResultCode.ACCEPTED);
    appendGrant(ControlKind.GRANT_LANE, new LaneOwner(2, 0b01), ResultCode.INVALID_QUANTITY);
    appendGrant(ControlKind.END_LANE_GRANT, new LaneOwner(1, 0b10), ResultCode.ACCEPTED);
    appendGrant(ControlKind.GRANT_LANE, new LaneOwner(2, 0b01), ResultCode.ACCEPTED);
    assertThat(checkHistory()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 3"})
  void rejectsASecondUserWhileAHostStillHasTheFirst(long endedNameHash, int endedMask) {
    appendGrant(ControlKind.GRANT_LANE, new LaneOwner(1, 0b11), ResultCode.ACCEPTED);
    appendGrant(
        ControlKind.END_LANE_GRANT, new LaneOwner(endedNameHash, endedMask), ResultCode.ACCEPTED);
    appendGrant(ControlKind.GRANT_LANE, new LaneOwner(2, 0b01), ResultCode.ACCEPTED);
    assertThat(checkHistory()).containsExactly(Promise.MATCHING);
  }

  private void appendGrant(ControlKind kind, LaneOwner owner, int resultCode) {
    confirmedControls.add(new ControlStep(kind, 0, 0, owner.encode()));
    appendControl(0, confirmedControls.getLast(), resultCode);
  }

  private void setBand(long timeMicros, int intervalMillis) {
    confirmedControls.add(new ControlStep(ControlKind.SET_PRICE_BAND, 0, intervalMillis, 1_000));
    appendControl(timeMicros, confirmedControls.getLast());
  }

  private void appendControl(long timeMicros, ControlStep control) {
    appendControl(timeMicros, control, ResultCode.ACCEPTED);
  }

  private void appendControl(long timeMicros, ControlStep control, int resultCode) {
    int kind = control.kind().getCode();
    var request =
        new Request(
            control.firm(), OrderType.CONTROL, 0, 0, control.value(), kind, control.operand());
    var outcome = new Outcome(resultCode, 0, 0, List.of());
    log.add(new LogStep(log.size() + 1, 2, timeMicros, request, outcome));
  }
}
