package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.FixMessages.formatTime;
import static dev.novara.gateway.FixMessages.getValue;
import static dev.novara.protocol.ResultCode.*;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ExpectedToFail;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timeouts and the age of orders, on a manual monotonic clock. */
final class SessionTimingTest extends InProcessFirmFixture {

  private static final String ORDER = "35=D 54=1 44=90 38=1 ";

  @Test
  void aClockThatIsSteppedBackToTheRightTimeMakesNoOrderStale() throws Exception {
    subject.logOn("34=1 52=" + formatTime(60), "35=A");
    subject.receive(ORDER + "34=2 11=a");
    assertThat(subject.requests).hasSize(1);
    subject.receive(ORDER + "34=3 11=b 52=" + formatTime(-25), "35=1");
    subject.advanceClock(1000, "150=8 58=stale");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderBehindAGapFillIsNoClockCorrection(boolean isGapFill) throws Exception {
    subject.logOn("34=1 52=" + formatTime(0), "35=A");
    subject.receive(ORDER + "34=3 11=a 52=" + formatTime(0), "35=2 7=2 16=0");
    subject.advanceClock(100);
    subject.advanceClock(10_000, "35=2 7=2 16=0");
    String time = formatTime(10);
    String gapFillFields = isGapFill ? " 43=Y 123=Y 122=" + time : "";
    subject.receive("35=4 34=2 36=3 52=" + time + gapFillFields, "150=8 58=stale");
    assertThat(subject.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDelayOfALogonIsNoClockOffset(boolean isAnswered) throws Exception {
    long acceptNanos = subject.nowNanos;
    subject.nowNanos += 7_000_000_000L;
    subject.connection = new Connection(new Socket(), null);
    subject.firm.session.connect(
        subject.connection,
        Logon.parse(createReceivedMessage("35=A 34=1 49=FIRM1 98=0 108=30"), acceptNanos));
    subject.expectMessages("35=A");
    String id = getValue(subject.receive(ORDER + "34=2 11=a", "35=1").getFirst(), 112);
    if (isAnswered) {
      subject.receive("35=0 34=3 112=" + id);
    } else {
      subject.advanceClock(1000, "150=8 58=stale");
    }
    assertThat(subject.requests).hasSize(isAnswered ? 1 : 0);
  }

  @Test
  void theDelayOfAResetInASessionIsNoClockOffset() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.nowNanos += 7_000_000_000L;
    subject.receive("35=A 34=1 98=0 108=30 141=Y", "35=A");
    subject.receive(ORDER + "34=2 11=a", "150=8 58=stale");
  }

  @Test
  void aQueuedVenueStatusEndsWithItsSession() throws Exception {
    subject.logOn("34=1 7006=Y", "35=A");
    subject.firm.sessionStore.startPossibleResends();
    var halt = new FinalStep(InProcessFirm.NUMBER, 1, 1, 1);
    halt.control = ControlKind.HALT;
    assertThat(subject.firm.continueStep(halt)).isTrue();
    assertThat(subject.firm.sessionStore.hasUnsentReports()).isTrue();
    subject.disconnect();
    subject.logOn("34=2 7006=Y", "35=A");
  }

  @Test
  void aTestRequestMeasuresAnyOtherStep() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=0 34=2 52=" + formatTime(-40));
    String id = getValue(subject.advanceClock(1000, "35=1").getFirst(), 112);
    subject.receive("35=0 34=3 112=" + id + " 52=" + formatTime(-40));
    subject.receive(ORDER + "34=4 11=a 52=" + formatTime(-40));
    assertThat(subject.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordersAfterAStepBackWaitForItsMeasurement(boolean followsHeartbeat) throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=0 34=2 52=" + formatTime(followsHeartbeat ? -40 : 0));
    String id =
        getValue(
            subject.receive(ORDER + "34=3 11=a 52=" + formatTime(-40), "35=1").getFirst(), 112);
    subject.receive("35=F 34=4 11=b 41=a 54=1 52=" + formatTime(-40));
    assertThat(subject.requests).isEmpty();
    subject.receive("35=0 34=5 112=" + id + " 52=" + formatTime(-40));
    assertThat(subject.requests)
        .extracting(request -> request.command().clOrdId())
        .containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionAfterALongSilenceIsMeasuredToo(boolean followsHeartbeat) throws Exception {
    subject.logOn("34=1 52=" + formatTime(30), "35=A");
    subject.advanceClock(7000);
    int number = 2;
    if (followsHeartbeat) {
      subject.receive("35=0 34=" + number++);
    }
    String id = getValue(subject.receive(ORDER + "11=a 34=" + number++, "35=1").getFirst(), 112);
    subject.receive("35=0 34=" + number + " 112=" + id);
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void anOldOrderStaysStaleAfterTheMeasurement() throws Exception {
    subject.logOn("34=1", "35=A");
    String id =
        getValue(
            subject.receive(ORDER + "34=2 11=a 52=" + formatTime(-40), "35=1").getFirst(), 112);
    subject.receive(ORDER + "34=3 11=b 52=" + formatTime(-40));
    subject.receive("35=0 34=4 112=" + id + " 52=" + formatTime(-30), "58=stale", "58=stale");
  }

  /** The firm sends nothing for 20 s, in which its clock is stepped back by 10 s. */
  @Test
  @ExpectedToFail(
      value = "it equals an order that a paused machine sends 10 s late",
      failure = "58=stale")
  void anOrderAfterAStepThatIsShorterThanTheSilenceIsNotStale() throws Exception {
    subject.logOn("34=1 52=" + formatTime(-60), "35=A");
    subject.advanceClock(20_000);
    subject.receive(ORDER + "34=2 11=a 52=" + formatTime(-50));
  }

  @Test
  void theLaneGetsTheAgeThatAnOrderHasAtItsReceipt() throws Exception {
    String time = formatTime(-60);
    subject.logOn("34=1 52=" + time, "35=A");
    subject.advanceClock(4500);
    subject.receive(ORDER + "34=2 11=a 52=" + time);
    assertThat(subject.lastAgeNanos).isEqualTo(4_500_000_000L);
  }

  @Test
  void anOrderOfABurstIsStaleOnlyAfterFiveSecondsInTheQueue() throws Exception {
    String time = formatTime(0);
    subject.logOn("34=1 52=" + time, "35=A");
    for (int index = 0; index < 300; index++) {
      String fields = "49=FIRM1 34=%d 11=%d 52=%s".formatted(index + 2, index, time);
      subject.firm.session.addInput(subject.connection, createReceivedMessage(ORDER + fields));
    }
    // Each cycle takes 64 orders.
    for (int seconds = 1; seconds <= 5; seconds++) {
      subject.nowNanos += 1_000_000_000;
      subject.expectMessages();
      assertThat(subject.lastAgeNanos).isEqualTo(seconds * 1_000_000_000L);
    }
    assertThat(subject.requests).hasSize(300);
    subject.nowNanos += 1_000_000;
    subject.receive(ORDER + "34=302 11=late 52=" + time, "150=8 58=stale");
  }

  @Test
  void aDelayedAnswerMakesNoDelayedOrderFresh() throws Exception {
    subject.logOn("34=1 52=" + formatTime(-60), "35=A");
    subject.advanceClock(10_000);
    subject.receive(ORDER + "34=2 11=a 52=" + formatTime(-60), "150=8 58=stale");
    String id = getValue(subject.advanceClock(1000, "35=1").getFirst(), 112);
    subject.advanceClock(15_000);
    subject.receive("35=0 34=3 112=" + id + " 52=" + formatTime(-49));
    subject.receive(ORDER + "34=4 11=b 52=" + formatTime(-49), "150=8 58=stale");
  }

  /** The UTC clock stands still meanwhile, as it does after a step back. */
  @Test
  void heartbeatsFollowTheMonotonicClock() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.advanceClock(29_000);
    subject.advanceClock(1000, "35=0");
    subject.advanceClock(15_000, "35=1");
    subject.advanceClock(26_000);
    assertThat(subject.connection.isDisconnected()).isFalse();
    subject.advanceClock(1000);
    assertThat(subject.connection.isDisconnected()).isTrue();
  }

  @Test
  void aFirmThatIgnoresALogoutIsDisconnected() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=0 34=2 52=" + formatTime(-600), "35=3", "35=5");
    subject.advanceClock(1900);
    subject.receive("35=0 34=3 52=" + formatTime(-600), "35=3", "35=5");
    assertThat(subject.connection.isDisconnected()).isFalse();
    subject.advanceClock(100);
    subject.receive(ORDER + "34=4 11=a");
    assertThat(subject.requests).isEmpty();
    assertThat(subject.connection.isDisconnected()).isTrue();

    subject.logOn("34=4", "35=A");
    subject.advanceClock(2000);
    assertThat(subject.connection.isDisconnected()).isFalse();
  }

  @Test
  void aGapThatRemainsIsRequestedAgain() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=1 34=3 112=x", "35=2 7=2 16=0");
    subject.advanceClock(100);
    subject.advanceClock(2000, "35=2 7=2 16=0");
    subject.advanceClock(2000, "35=2 7=2 16=0");
    subject.receive("35=0 34=2 43=Y 122=" + formatTime(-1), "35=0 112=x");
    // The TestRequest is for the SendingTime of the message that waited.
    subject.advanceClock(2000, "35=1");
    subject.advanceClock(2000);
  }
}
