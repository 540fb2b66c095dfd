package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.InProcessFirm.INSTRUMENT;
import static dev.novara.protocol.ResultCode.ACCEPTED;
import static dev.novara.protocol.ResultCode.RESTING;
import static dev.novara.protocol.ResultCode.UNKNOWN_ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.EventKind;
import dev.novara.client.Side;
import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandParser;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.orders.FinalStep.Event;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.PendingRequests;
import dev.novara.gateway.orders.RequestOrigin;
import dev.novara.gateway.session.FixSession;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** The cases that need a request to stay pending, or a cycle to end at a chosen point. */
final class FirmTest extends InProcessFirmFixture {

  /** FIX 4.4 matrix D.2.d. */
  @Test
  void aPendingChangeNeverMakesTheOrderLookDead() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10");
    subject.completeRequest(RESTING, "150=0");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=10");
    subject.exchange("35=G 11=c 41=b 54=1 44=92 38=10", "35=9 39=E 41=a 102=3");
    subject.exchange("35=H 11=b 54=1", "150=I 39=0 151=10 11=b 41=a");
    subject.exchange("35=D 11=b 54=1 44=90 38=10", "150=8 39=0 151=10 103=6");
    subject.exchange("35=F 11=d 41=c 54=1");
    subject.exchange("35=F 11=e 41=a 54=1", "35=9 39=6 102=3");
    subject.completeRequest(RESTING, "150=5 11=b");
    subject.completeRequest(ACCEPTED, "150=4 11=d 41=b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelBehindALateReplacementHasTheFilledOrdersStatus(boolean areRequestsPending)
      throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10");
    long orderId = subject.requests.getFirst().id();
    subject.completeRequest(RESTING, "150=0");
    String replacement = "35=G 11=b 41=a 54=1 44=91 38=10";
    String cancel = "35=F 11=c 41=b 54=1";
    String rejection = "35=9 39=2 58=too_late 37=" + orderId;
    if (areRequestsPending) {
      subject.exchange(replacement);
      subject.exchange(cancel);
      subject.fillOrder(orderId, Side.BUY, 10, "150=F 39=2");
      subject.exchange("35=H 11=c 54=1", "150=I 39=2");
      subject.completeRequest(UNKNOWN_ORDER, rejection + " 11=b");
      subject.completeRequest(UNKNOWN_ORDER, rejection + " 11=c");
    } else {
      subject.fillOrder(orderId, Side.BUY, 10, "150=F 39=2");
      subject.exchange(replacement, rejection + " 11=b");
      subject.exchange(cancel, rejection + " 11=c");
    }
    subject.exchange("35=H 11=c 54=1", "150=I 39=2");

    // The ClOrdID of a rejected request can be used again.
    subject.exchange("35=D 11=b 54=1 44=90 38=1");
    subject.completeRequest(RESTING, "150=0 11=b");
    subject.exchange("35=H 11=b 54=1", "150=I 39=0");
  }

  /** Release 0.4.0 reported a result ahead of its events, and can have been killed between them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultThatWasReportedWithoutItsEventsIsNotRepeated(boolean wasAheadOfFeed)
      throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=10 59=3");
    LaneRequest request = subject.requests.removeFirst();
    FinalStep feedCopy = subject.createStep(request, ACCEPTED, 0);
    feedCopy.events.add(new Event(EventKind.TAKER_FILL, 1, request.id(), Side.BUY, 1800, 3));
    if (wasAheadOfFeed) {
      var laneCopy = new FinalStep(feedCopy.firm, feedCopy.epoch, feedCopy.step, 1);
      laneCopy.result = feedCopy.result;
      laneCopy.isOrderResting = true;
      laneCopy.request = request;
      subject.applyStep(laneCopy, "150=0");
      subject.close();
      subject = new InProcessFirm(directory, INSTRUMENT);
      feedCopy.request = null;
      subject.applyStep(feedCopy, "150=F 32=3", "150=4 14=3");
    } else {
      subject.applyStep(feedCopy, "150=0", "150=F 32=3", "150=4 14=3");
    }
    subject.applyStep(feedCopy);
  }

  @Test
  void cancelsPassTheLimitOfPendingRequests() throws Exception {
    for (int index = 0; index < PendingRequests.MAX_COUNT; index++) {
      subject.exchange("35=D 54=1 44=90 38=1 11=" + index);
    }
    subject.exchange("35=D 11=a 54=1 44=90 38=1", "150=8 58=busy");
    subject.exchange("35=F 11=b 41=7 54=1");
    subject.exchange("35=q 11=c 530=7");
    assertThat(subject.requests).hasSize(PendingRequests.MAX_COUNT + 2);
  }

  @Test
  void selfTradePreventionMayFollowARepeatingGroup() throws Exception {
    String body =
        "35=D|34=2|49=FIRM1|56=NOVARA|11=a|55=NOVARA|54=1|40=2|44=90|38=1|453=1|448=T|447=D|452=11|7003=Y|";
    String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
    Message message =
        MessageReader.parseMessage(text + "10=%03d\u0001".formatted(text.chars().sum() % 256));
    assertThat(message.getException()).isNull();
    assertThat(CommandParser.parse(message, INSTRUMENT, false, false).preventsSelfTrade()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "386=1",
        "849=0.1",
        "389=1",
        "835=0",
        "63=2",
        "15=XTS",
        "854=1",
        "200=202812",
        "202=5",
        "667=202812",
        "65=WI",
        "114=Y",
        "121=Y",
        "64=20281201",
        "110=1",
        "423=1"
      })
  void anInstructionThatTheVenueLacksIsRejected(String field) throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=1 " + field, "150=8 58=unsupported");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "15=EUR 21=1 58=note 528=A 526=b",
        "854=0 63=0 423=2 114=N 207=NOVARA",
        "40=1 44=0.00",
        "40=1 44=90",
        "167=CS 461=ESXXXX 460=5 65=A 106=Issuer",
        "167=OPT",
        "207=XNOV 100=XNOV",
        "75=20270108 12=1 13=3 120=EUR 81=1 70=allocation"
      })
  void aFieldThatKeepsTheMeaningIsAccepted(String fields) throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=1 " + fields);
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void anyCurrencyIsAcceptedIfTheClusterFileStatesNone() throws Exception {
    var instrument = new Instrument(INSTRUMENT.symbol(), "", INSTRUMENT.tickSize());
    Message order = createReceivedMessage("35=D 11=a 54=1 44=90 38=1 15=USD");
    assertThat(CommandParser.parse(order, instrument, false, false).rejection()).isNull();
  }

  @Test
  void aReplacementAndAMassCancelMayDescribeTheInstrument() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=1");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=1 167=CS 207=XNOV 75=20270108");
    subject.exchange("35=q 11=c 530=1 55=NOVARA 167=CS 460=5 461=ESXXXX 207=XNOV");
    assertThat(subject.requests).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "526=x 58=note 354=1 355=x",
        "207=XNOV",
        "207=XNYS",
        "107=Shares",
        "106=Issuer 470=US 762=ADR",
        "231=1 228=1",
        "454=0 457=0 864=0",
        "22=8 305=8 318=EUR"
      })
  void aCancelOfAllOrdersIgnoresFieldsThatAreNoCriteria(String fields) throws Exception {
    Message request = createReceivedMessage("35=q 11=a 530=7 " + fields);
    // As in a session, the validation creates an empty list for each group with a count of 0.
    FixMessages.DICTIONARY.validate(request, true);
    subject.firm.onCommand(
        CommandParser.parse(request, INSTRUMENT, false, false),
        Duration.ZERO,
        RequestOrigin.CREATED_BEFORE_RESET);
    subject.expectReports();
    assertThat(subject.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"460=5", "461=ESXXXX", "167=CS", "454=1 455=X 456=4", "457=1 458=X 459=4"})
  void aMassCancelWithACriterionThatTheGatewayCannotEvaluateIsRejected(String fields)
      throws Exception {
    Message request = createReceivedMessage("35=q 11=a 530=7 " + fields);
    subject.firm.onCommand(
        CommandParser.parse(request, INSTRUMENT, false, false),
        Duration.ZERO,
        RequestOrigin.CREATED_BEFORE_RESET);
    subject.expectReports("35=r 531=0 58=unsupported");
    assertThat(subject.requests).isEmpty();
    subject.exchange("35=q 11=b 530=7");
    assertThat(subject.requests).hasSize(1);
  }

  @Test
  void aReplacementForAnotherInstrumentIsRejectedButACancelIsNot() throws Exception {
    subject.exchange("35=D 11=a 54=1 44=90 38=1");
    subject.exchange("35=G 11=b 41=a 54=1 44=91 38=1 200=202812", "35=9 58=unsupported");
    subject.exchange("35=q 11=c 530=1 55=NOVARA 200=202812", "35=r 531=0 58=unsupported");
    subject.exchange("35=F 11=d 41=a 54=1 200=202812");
    assertThat(subject.requests).hasSize(2);
  }

  @Test
  void aRestoreRequiresOneReset() throws Exception {
    subject.firm.handleRestore(false);
    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    subject.logOn("34=1", "35=5");
    subject.logOn("34=1 141=Y", "35=A");
    subject.disconnect();
    subject.logOn("34=2", "35=A");
  }

  @Test
  void aBusinessMessageRejectOfTheFirmGetsNoAnswer() throws Exception {
    subject.logOn("34=1", "35=A");
    subject.receive("35=j 34=2 372=r 380=3");
    subject.receive("35=1 34=3 112=x", "35=0 112=x");
  }

  @Test
  void aMassCancelOfAClassOfInstrumentsIsRejected() throws Exception {
    subject.exchange("35=q 11=a 530=7 167=OPT", "35=r 531=0 58=unsupported");
  }

  @Test
  void aRefusedConnectionGetsNoFurtherInputPermit() throws Exception {
    subject.logOn("34=1", "35=A");
    var second = new Connection(new Socket(), null);
    subject.firm.session.connect(
        second, Logon.parse(createReceivedMessage("35=A 34=1 49=FIRM1 98=0 108=30"), 0));
    second.prepareFlush().run();
    assertThat(second.hasInputPermit()).isFalse();
  }

  @Test
  void pricesAreExactMultiplesOfTheTickSize() throws Exception {
    for (String price : List.of("1.07", "1.0500001", "0", "-1", "107374182.4")) {
      subject.exchange("35=D 11=a 54=1 38=3 44=" + price, "150=8 58=invalid_price");
    }
    subject.exchange("35=D 11=a 54=1 38=3 44=1.150");
    LaneRequest request = subject.requests.getFirst();
    assertThat(request.price()).isEqualTo(23);
    FinalStep step = subject.createStep(request, RESTING, 0);
    step.events.add(new Event(EventKind.TAKER_FILL, 1, request.id(), Side.BUY, 21, 1));
    step.events.add(new Event(EventKind.TAKER_FILL, 2, request.id(), Side.BUY, 22, 1));
    subject.applyStep(step, "150=0 44=1.15", "31=1.05 6=1.05", "31=1.1 6=1.075");
  }

  @Test
  void aLongStepContinuesAfterARestartWithoutARepeat() throws Exception {
    List<Event> events = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      subject.exchange("35=D 54=1 44=90 38=1 11=" + index);
      events.add(
          new Event(EventKind.CANCEL, index, subject.requests.getFirst().id(), Side.BUY, 1800, 1));
      subject.completeRequest(RESTING, "150=0");
    }
    subject.firm.onCommand(
        Command.DISCONNECT_CANCEL, Duration.ZERO, RequestOrigin.CREATED_BEFORE_RESET);
    FinalStep step = subject.createStep(subject.requests.getFirst(), ACCEPTED, 0);
    step.events.addAll(events);
    subject.firm.continueStep(step);
    subject.firm.continueStep(step);
    subject.expectReports("150=4 11=1");

    subject.close();
    subject = new InProcessFirm(directory, INSTRUMENT);
    assertThat(subject.firm.pendingRequests.getRequests()).containsExactly(step.request);
    subject.applyStep(step, "11=2 58=cancel_on_disconnect", "11=3 58=cancel_on_disconnect");
    subject.applyStep(step);
    assertThat(subject.firm.pendingRequests.getRequests()).isEmpty();
  }

  @Test
  void theInputOfAFirmThatDoesNotReadWaits() throws Exception {
    FixSession session = subject.firm.session;
    var connection = new Connection(new Socket(), null);
    session.connect(
        connection,
        Logon.parse(createReceivedMessage("35=A 34=1 49=FIRM1 98=0 108=120"), subject.nowNanos));
    int number = 2;
    do {
      session.renewBudgets();
      session.addInput(connection, createReceivedMessage("35=H 11=a 54=1 49=FIRM1 34=" + number++));
    } while (session.processInput() > 0 && number < 2 * FixSession.MAX_UNREAD_REQUEST_COUNT);
    assertThat(number)
        .isBetween(FixSession.MAX_UNREAD_REQUEST_COUNT, FixSession.MAX_UNREAD_REQUEST_COUNT + 5000);
    connection.abort();
    session.processInput();
    assertThat(connection.isDisconnected()).isTrue();
  }
}
