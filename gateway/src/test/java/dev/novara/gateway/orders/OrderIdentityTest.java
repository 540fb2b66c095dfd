package dev.novara.gateway.orders;

import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static dev.novara.protocol.ResultCode.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.client.RequestType;
import dev.novara.client.Side;
import dev.novara.gateway.FixMessages;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.InProcessFirmFixture;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** Which order a ClOrdID or a book id names. */
final class OrderIdentityTest extends InProcessFirmFixture {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "35=D 54=1 44=90.01 38=1",
        "35=D 54=1 44=90 38=1",
        "35=D 44=90 38=1",
        "35=F 41=x 54=1"
      })
  void aReusedIdWhoseRequestFailedNamesNoEarlierOrder(String request) throws Exception {
    enterOrder("a");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=10");
    subject.applyStep(subject.createStep(subject.requests.removeFirst(), RESTING, 10), "150=5");
    subject.logOn("34=1 141=Y", "35=A");
    subject.firm.session.addInput(
        subject.connection, FixMessages.createReceivedMessage(request + " 11=a 34=2 49=FIRM1"));
    subject.firm.session.processInput();
    subject.requests.forEach(subject.firm.results::failRequest);
    subject.expectMessages("34=2");

    subject.receive("35=H 34=3 11=a 54=1", "150=I 39=8 103=5");
    subject.receive("35=F 34=4 11=c 41=a 54=1", "35=9 58=unknown_order");
    subject.receive("35=H 34=5 11=b 54=1", "150=I 39=0");
  }

  @Test
  void aRejectedOrderDoesNotInheritTheIdOfARejectedReplacement() throws Exception {
    enterOrder("a");
    subject.exchange("35=G 11=b 41=a 54=1 44=0 38=10", "35=9");
    subject.exchange("35=D 11=b 54=1 44=0 38=1", "150=8");
    subject.exchange("35=F 11=c 41=b 54=1", "35=9 58=unknown_order");
  }

  @Test
  void aLogonWaitsForTheResultsThatPrecedeIt() throws Exception {
    long id = enterOrder("a");
    subject.waitingActions = new ArrayList<>();
    subject.logOn("34=1 141=Y");
    subject.receive("35=D 34=2 11=a 54=1 44=90 38=1");
    subject.fillOrder(id, Side.BUY, 10, "39=2");
    subject.firm.sessionStore.confirmReports(subject.firm.sessionStore.getSentEndIndex());
    subject.waitingActions.forEach(Runnable::run);
    subject.expectMessages("35=A");
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void aResentOrderThatMayBeForgottenIsNotExecuted() throws Exception {
    subject.store.loadCounter("retired_id_count", 0).setValue(OrderTable.RETAINED_ID_COUNT - 1);
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.fillOrder(enterOrder("a"), Side.BUY, 10, "39=2");
    resendOrder("new");
    subject.completeRequest(HALTED, "150=8");

    resendOrder("a", "150=I 39=2");
    resendOrder("unknown", "35=j 379=unknown 58=forgotten_cl_ord_id");
    assertThat(subject.requests).isEmpty();
  }

  @Test
  void theStepsOfAnotherProgramWithTheSameIdsChangeNoPendingOrder() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10 59=1");
    subject.exchange("35=F 11=b 41=a 54=1");
    LaneRequest order = subject.requests.removeFirst();
    assertThat(order.matches(createResult(order, order.type(), 1, 10, 0))).isFalse();
    subject.fillOrder(order.id(), Side.SELL, 30, "150=F 11= 54=2 151=0");
    subject.applyStep(
        subject.createStep(subject.requests.removeFirst(), ACCEPTED, 5), "35=9 58=busy");
    subject.firm.results.failRequest(order);
    subject.expectReports("150=8 11=a 14=0 58=busy");
  }

  @Test
  void aReplacementIsNotAnotherProgramsChangeOfItsTarget() throws Exception {
    enterOrder("a");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=12");
    LaneRequest request = subject.requests.removeFirst();
    assertThat(request.matches(createResult(request, RequestType.REPLACE, 0, 12, 10))).isTrue();
    assertThat(request.matches(createResult(request, RequestType.REPLACE, 0, 99, 10))).isFalse();
    assertThat(request.matches(createResult(request, RequestType.CANCEL, 0, 0, 10))).isFalse();
  }

  @Test
  void aCancelNamesTheIdThatTheEarlierRequestsLeave() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=12");
    subject.exchange("35=F 11=c 41=b 54=1");
    LaneRequest order = subject.requests.get(0);
    LaneRequest replacement = subject.requests.get(1);
    LaneRequest cancel = subject.requests.get(2);
    assertThat(cancel.selectTargetId(_ -> false)).isEqualTo(replacement.id());
    assertThat(cancel.selectTargetId(id -> id == replacement.id())).isEqualTo(order.id());
    assertThat(cancel.selectTargetId(_ -> true)).isEqualTo(cancel.id());

    // The replacement is revoked after the cancel was offered. A new cancel would be out of order.
    subject.completeRequest(RESTING, "150=0");
    subject.firm.results.failRequest(subject.requests.removeFirst());
    subject.completeRequest(UNKNOWN_ORDER, "11=b 58=busy", "11=c 58=busy 39=0");
    assertThat(subject.requests).isEmpty();
  }

  @Test
  void aCancelOfABusyOrderIsNotTooLateForItsRepetition() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10");
    subject.exchange("35=F 11=b 41=a 54=1");
    subject.firm.results.failRequest(subject.requests.removeFirst());
    subject.exchange("35=D 11=a 54=1 44=90 38=10", "150=8 58=busy");
    subject.completeRequest(UNKNOWN_ORDER, "35=9 11=b 39=A 58=busy");
  }

  @Test
  void aCompletedOrderKeepsItsTickSize() throws Exception {
    subject.fillOrder(enterOrder("a"), Side.BUY, 10, "44=90 6=90");
    reopen("0.01");
    long id = enterOrder("b");
    subject.close();
    assertThatThrownBy(
            () -> new InProcessFirm(directory, new Instrument("NOVARA", "EUR", BigDecimal.TEN)))
        .hasMessageContaining("open orders were entered with 0.01");
    subject = new InProcessFirm(directory, new Instrument("NOVARA", "EUR", new BigDecimal("0.01")));
    subject.fillOrder(id, Side.BUY, 10, "44=18 6=18");
    reopen("1");
    subject.exchange("35=H 11=a 54=1", "44=90 6=90");
    subject.exchange("35=H 11=b 54=1", "44=18 6=18");
  }

  private void reopen(String tickSize) throws Exception {
    subject.close();
    subject =
        new InProcessFirm(directory, new Instrument("NOVARA", "EUR", new BigDecimal(tickSize)));
  }

  /** Returns the id of a resting order for 10 at 1,800 ticks. */
  private long enterOrder(String clOrdId) throws Exception {
    subject.exchange("35=D 54=1 44=90 38=10 11=" + clOrdId);
    long id = subject.requests.getFirst().id();
    subject.completeRequest(RESTING, "150=0");
    return id;
  }

  private void resendOrder(String clOrdId, String... expectedReports) throws Exception {
    Message message = FixMessages.createMessage("35=D 54=1 44=90 38=10 11=" + clOrdId);
    subject.firm.onCommand(
        CommandParser.parse(message, INSTRUMENT, true, false),
        Duration.ZERO,
        RequestOrigin.CREATED_BEFORE_RESET);
    subject.expectReports(expectedReports);
  }

  private static FinalStep.Result createResult(
      LaneRequest request, RequestType type, int flags, int quantity, long removedQuantity) {
    long targetId = request.hasTarget() ? request.bookOrderId() : 0;
    return new FinalStep.Result(
        request.id(),
        type,
        flags,
        targetId,
        request.price(),
        quantity,
        RESTING,
        removedQuantity << 32);
  }

  /** {@code novara order} and a trading session continue at the firm's last applied id. */
  @Test
  void anEqualOrderUnderOneOfTheNextIdsIsAnotherPrograms() throws Exception {
    long lastAppliedId = enterOrder("a");
    subject.exchange("35=D 11=b 54=1 44=90 38=10");
    LaneRequest request = subject.requests.removeFirst();
    assertThat(request.id()).isGreaterThan(lastAppliedId + 15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResentOrderIsNotExecutedIfAnOldCopyMayLackIt(boolean mayBeOldCopy) throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10");
    FinalStep step = subject.createStep(subject.requests.getFirst(), RESTING, 0);
    subject.firm.results.failRequest(subject.requests.removeFirst());
    subject.expectReports("58=busy");
    step.request = null;
    if (mayBeOldCopy) {
      subject.firm.sessionStore.startPossibleResends();
    }
    subject.applyStep(step);
    subject.firm.sessionStore.endPossibleResends();

    resendOrder("b", mayBeOldCopy ? new String[] {"58=forgotten_cl_ord_id"} : new String[0]);
    assertThat(subject.requests).hasSize(mayBeOldCopy ? 0 : 1);
  }
}
