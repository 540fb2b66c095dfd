package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.formatTime;
import static dev.novara.protocol.ResultCode.RESTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the OrigSendingTime of a resent order shows, on a manual monotonic clock. */
final class ResentOrderTest extends InProcessFirmFixture {
  private static final String ORDER = "35=D 34=2 11=a 54=1 44=90 38=1";

  @ParameterizedTest
  @CsvSource({"'', ''", ".300, .300", ".300, ''"})
  void anOrderOfTheTimeOfAResetThatFillsAGapIsNew(String logonFraction, String orderFraction)
      throws Exception {
    completeOrderAndDisconnect();
    String second = formatTime(-1).substring(0, 17);
    subject.logOn("34=1 141=Y 52=" + second + logonFraction, "35=A", "97=Y", "97=Y");
    subject.receive("35=0 34=3 52=" + second + ".400", "35=2 7=2");

    subject.receive(ORDER + " 43=Y 52=" + second + ".500 122=" + second + orderFraction);

    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void anOrderFromBeforeAResetThatFillsAGapIsNotExecutedAgain() throws Exception {
    String firstTime = formatTime(-1);
    completeOrderAndDisconnect();
    subject.logOn("34=1 141=Y", "35=A", "97=Y", "97=Y");
    subject.receive("35=0 34=3", "35=2 7=2");
    subject.receive(ORDER + " 43=Y 122=" + firstTime, "150=I 39=2");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anOrderOfTheTimeOfAResetThatWaitsBehindAGapIsNotExecutedAgain(boolean arrivesTwice)
      throws Exception {
    completeOrderAndDisconnect();
    String time = formatTime(-1);
    subject.logOn("34=1 141=Y 52=" + time, "35=A", "97=Y", "97=Y");
    subject.receive(ORDER + " 34=3 43=Y 122=" + time, "35=2 7=2");
    if (arrivesTwice) {
      subject.receive(ORDER + " 34=3 43=Y 122=" + time);
    }
    subject.receive("35=4 34=2 36=3 123=Y 43=Y 122=" + time, "150=I 39=2");
  }

  @Test
  void aMissingOrderOfTheTimeOfAResetIsNewAlsoBehindAGarbledResend() throws Exception {
    completeOrderAndDisconnect();
    String time = formatTime(-1);
    subject.logOn("34=1 141=Y 52=" + time, "35=A", "97=Y", "97=Y");
    subject.receive("35=0 34=4 52=" + time, "35=2 7=2");
    subject.receive(ORDER + " 34=3 43=Y 52=" + time + " 122=" + time);
    subject.receive("35=4 34=2 36=3 123=Y 43=Y 52=" + time + " 122=" + time);
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void anOrderFromBeforeAResetIsNotExecutedAgainAfterARestart() throws Exception {
    completeOrderAndDisconnect();
    String firstTime = formatTime(-1);
    String time = " 52=" + formatTime(0);
    subject.logOn("34=1 141=Y" + time, "35=A", "97=Y", "97=Y");
    subject.close();
    openFirm();
    subject.logOn("34=2" + time, "35=A");
    subject.receive(ORDER + " 34=3 43=Y 122=" + firstTime + time, "150=I 39=2");
  }

  @Test
  void aDelayedLogonOfAClockThatIsAheadMakesNoResentOrderFresh() throws Exception {
    String firstTime = formatTime(18);
    subject.logOn("34=1", "35=A");
    subject.disconnect();
    subject.logOn("34=3 52=" + formatTime(22), "35=A", "35=2 7=2");
    subject.receive(ORDER + " 43=Y 122=" + firstTime + " 52=" + formatTime(30), "150=8 58=stale");
  }

  @Test
  void aCopyWithoutOrigSendingTimeDoesNotMakeAnOrderFromBeforeAResetNew() throws Exception {
    completeOrderAndDisconnect();
    String time = formatTime(-1);
    subject.logOn("34=1 141=Y 52=" + time, "35=A", "97=Y", "97=Y");
    subject.receive(ORDER + " 34=3 43=Y", "35=2 7=2");
    subject.receive(ORDER + " 34=3 43=Y 122=" + time);
    subject.receive("35=4 34=2 36=3 123=Y 43=Y 122=" + time, "150=I 39=2");
  }

  @ParameterizedTest
  @CsvSource({"54=2", "44=91", "38=2", "59=3", "1=other", "35=F 41=b", "35=G 41=b"})
  void aResendThatDiffersFromTheRequestBeforeAResetGetsNoStatus(String fields) throws Exception {
    completeOrderAndDisconnect();
    subject.logOn("34=1 141=Y", "35=A", "97=Y", "97=Y");
    String request = fields.startsWith("35=F") ? "35=F 34=2 11=a 54=1" : ORDER;
    String answer = fields.startsWith("35=") ? "35=j 379=a" : "150=8 39=8 11=a";
    subject.receive(request + " 97=Y " + fields, answer + " 58=ambiguous_cl_ord_id");
    subject.receive(ORDER + " 34=3 97=Y 60=" + formatTime(-30), "150=I 39=2");
    assertThat(subject.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void anEqualResendGetsNoStatusIfAReuseOfItsIdCanHaveBeenLost(boolean isLostInGap)
      throws Exception {
    completeOrderAndDisconnect();
    subject.logOn("34=1 141=Y", "35=A", "97=Y", "97=Y");
    if (isLostInGap) {
      subject.receive("35=4 34=2 36=3 123=Y");
    } else {
      subject.disconnect();
      subject.logOn("34=1 141=Y", "35=A", "97=Y", "97=Y");
      subject.receive("35=0 34=2");
    }
    subject.close();
    openFirm();
    subject.logOn("34=3", "35=A");
    subject.receive(
        ORDER + " 34=4 97=Y 60=" + formatTime(-30), "35=j 379=a 58=ambiguous_cl_ord_id");
    assertThat(subject.requests).isEmpty();
    subject.receive(ORDER + " 34=5");
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void anOrderFromBeforeAResetWithItsTimeAndAMissingNumberIsNotExecutedAgain() throws Exception {
    String time = formatTime(0);
    subject.logOn("34=1 52=" + time, "35=A");
    subject.receive(ORDER + " 52=" + time);
    long orderId = subject.requests.getFirst().id();
    subject.completeRequest(RESTING);
    subject.fillOrder(orderId, Side.BUY, 1);
    subject.expectMessages("150=0", "39=2");
    subject.disconnect();
    subject.logOn("34=1 141=Y 52=" + time, "35=A", "97=Y", "97=Y");
    subject.receive("35=0 34=3", "35=2 7=2");
    subject.receive(ORDER + " 43=Y 122=" + time, "35=j 379=a 58=ambiguous_cl_ord_id");
    assertThat(subject.requests).isEmpty();
  }

  /** A TransactTime in whole seconds can precede the reset although the order follows it. */
  @ParameterizedTest
  @CsvSource({
    ".300, 35=j 58=ambiguous_cl_ord_id",
    "'', 35=j 58=ambiguous_cl_ord_id",
    ".299, 150=I 39=2"
  })
  void anEqualOrderWithPossResendGetsTheOldStatusOnlyIfItWasCreatedBeforeTheReset(
      String fraction, String answer) throws Exception {
    completeOrderAndDisconnect();
    String second = formatTime(0).substring(0, "20270101-00:00:00".length());
    subject.logOn("34=1 141=Y 52=" + second + ".300", "35=A", "97=Y", "97=Y");
    subject.receive(ORDER + " 97=Y 60=" + second + fraction, answer);
    assertThat(subject.requests).isEmpty();
  }

  @Test
  void anEqualResendGetsNoStatusIfTheFirmConfirmedAllReportsBeforeTheReset() throws Exception {
    completeOrderAndDisconnect();
    subject.logOn("34=3 789=4", "35=A");
    subject.disconnect();
    subject.logOn("34=1 141=Y", "35=A");
    subject.receive(ORDER + " 97=Y 60=" + formatTime(-30), "35=j 379=a 58=ambiguous_cl_ord_id");
    assertThat(subject.requests).isEmpty();
  }

  /** The order precedes the second of any later reset. */
  private void completeOrderAndDisconnect() throws Exception {
    String time = " 52=" + formatTime(-2);
    subject.logOn("34=1" + time, "35=A");
    subject.receive(ORDER + time);
    long orderId = subject.requests.getFirst().id();
    subject.completeRequest(RESTING);
    subject.fillOrder(orderId, Side.BUY, 1);
    subject.expectMessages("150=0", "39=2");
    subject.disconnect();
  }
}
