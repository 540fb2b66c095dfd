package dev.novara.gateway.dropcopy;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.createReceivedMessage;
import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.FixMessages;
import dev.novara.gateway.model.FixSimulation;
import dev.novara.gateway.model.ModelGateway;
import dev.novara.gateway.model.ModelVenue;
import dev.novara.gateway.model.SimulatedFirm;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ExpectedToFail;
import dev.novara.protocol.OrderFlags;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

final class DropCopySessionTest {
  private static final int FIRM = 1;
  private static final String LOGON = "35=A 34=1 49=FIRM1 56=NOVARA-COPY 98=0 108=30 ";

  private final FixSimulation simulation = new FixSimulation(1);
  private final ModelVenue venue = simulation.venue;
  private Connection connection;
  private DropCopySession session;

  @Test
  void reportsEachOfTheFirmsSidesWithTheExecIdOfItsExecutionReport() throws Exception {
    logOn("141=Y", "35=A 34=1 49=NOVARA-COPY 56=FIRM1 7007=");
    SimulatedFirm firm = simulation.createFirm(FIRM);
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, "35=D 11=a 54=2 44=100 38=10", "150=0");
    buyQuantity(3);
    simulation.runUntil(() -> !firm.reports.isEmpty());
    Message execution = firm.reports.remove();

    Message report =
        expectMessages("35=AE 34=2 32=3 31=100 17=" + getValue(execution, 17)).getFirst();
    FixMessages.DICTIONARY.validate(report);
    assertThat(report.getGroup(1, 552).getString(54)).isEqualTo("2");
    assertThat(report.getGroup(1, 552).getString(37)).isEqualTo(getValue(execution, 198));

    venue.bindOtherProgram(FIRM, 0);
    venue.enterOrder(FIRM, venue.getTimeMicros(), OrderFlags.BUY, 100, 2);
    assertThat(expectMessages("32=2", "32=2"))
        .extracting(message -> getValue(message, 571).replaceFirst(".*-", ""))
        .containsExactly("M", "T");
  }

  @Test
  void aLogonContinuesAtItsStep() throws Exception {
    venue.enterOrder(FIRM, 0, OrderFlags.SELL, 100, 10);
    buyQuantity(1);
    logOn("141=Y 7007=0", "35=A 7007=3");
    expectMessages();
    session.close();
    buyQuantity(2);
    logOn("141=Y 7007=3", "35=A 7007=3");
    expectMessages("32=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTradesOfFixOrdersKeepTheirTickSize(boolean logsTickSizes) throws Exception {
    venue.logsTickSizes = logsTickSizes;
    SimulatedFirm firm = simulation.createFirm(FIRM);
    fillOrder(firm, "a", "100");
    changeTickSize("0.5");
    logOn("141=Y 7007=1", "35=A");
    expectMessages("31=100");
    fillOrder(firm, "b", "50");
    expectMessages("31=50");

    changeTickSize("0.01");
    venue.bindOtherProgram(FIRM, 0);
    venue.enterOrder(FIRM, venue.getTimeMicros(), OrderFlags.SELL, 100, 1);
    buyQuantity(1);
    simulation.runFor(1000);
    simulation.logOn(firm, 0, "");
    simulation.expectReports(firm, "150=F 11= 31=1");
    firm.disconnect();
    fillOrder(firm, "c", "1");
    logOn("141=Y 7007=1", "35=A");
    expectMessages("31=100", "31=50", "31=1", "31=1");
  }

  @Test
  void theTradesOfBinaryOrdersKeepTheirTickSize() throws Exception {
    logOn("141=Y", "35=A");
    venue.enterOrder(FIRM, 0, OrderFlags.SELL, 100, 1);
    buyQuantity(1);
    List<Message> firstReports = expectMessages("35=AE");
    changeTickSize("0.5");
    logOn("141=Y 7007=1", "35=A");
    expectMessages("31=" + getValue(firstReports.getFirst(), 31));
  }

  @Test
  @ExpectedToFail(
      value = "a log of protocol version 1 has no tick size",
      failure = "the price after the change")
  void theTradesOfBinaryOrdersKeepTheirTickSizeBeforeTheUpgradeIsFinished() throws Exception {
    venue.logsTickSizes = false;
    logOn("141=Y", "35=A");
    venue.enterOrder(FIRM, 0, OrderFlags.SELL, 100, 1);
    buyQuantity(1);
    expectMessages("31=100");
    changeTickSize("0.5");
    logOn("141=Y 7007=1", "35=A");
    assertThat(getValue(expectMessages("35=AE").getFirst(), 31))
        .as("the price after the change")
        .isEqualTo("100");
  }

  @Test
  void aBinaryIdThatContinuesTheFixOrdersHasTheNewTickSize() throws Exception {
    SimulatedFirm firm = simulation.createFirm(FIRM);
    fillOrder(firm, "a", "100");
    long baseId = venue.getTimeMicros();
    firm.disconnect();
    simulation.runFor(1000);
    simulation.logOn(firm, 0, "");
    changeTickSize("0.01");
    logOn("141=Y", "35=A");
    venue.bindOtherProgram(FIRM, 0);
    venue.enterOrder(FIRM, baseId, OrderFlags.SELL, 100, 1);
    buyQuantity(1);
    expectMessages("31=1");
  }

  @Test
  void anOrderHasTheTickSizeOfTheStepThatEnteredIt() throws Exception {
    logOn("141=Y", "35=A");
    venue.enterOrder(FIRM, 1000, OrderFlags.SELL, 100, 2);
    venue.tickSize = new BigDecimal("0.5");
    venue.bindOtherProgram(FIRM, 0);
    venue.enterOrder(FIRM, 1000, OrderFlags.BUY, 100, 1);
    expectMessages("31=100", "31=50");

    venue.addControl(FIRM, ControlKind.RESET_IDS, 0);
    venue.enterOrder(FIRM, 0, OrderFlags.SELL, 100, 1);
    buyQuantity(1);
    expectMessages("31=50");

    logOn("141=Y 7007=1", "35=A");
    expectMessages("31=100", "31=50", "31=50");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestingOrderKeepsItsTickSizeAtAGatewayWhoseCacheIsBehind(boolean logsTickSizes)
      throws Exception {
    venue.logsTickSizes = logsTickSizes;
    SimulatedFirm firm = simulation.createFirm(FIRM);
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, "35=D 11=a 54=2 44=100 38=1", "150=0");
    changeTickSize("0.01");
    simulation.restartGateway(1, ModelGateway.createEmptyTables(), false);
    simulation.gateways[1].isFeedStalled = true;
    connect("141=Y");
    simulation.runFor(10);
    simulation.gateways[1].isFeedStalled = false;
    expectMessages("35=A");
    buyQuantity(1);
    expectMessages("31=100");
  }

  @Test
  void onlyALogonForOrdersWithoutALoggedTickSizeWaitsForTheCache() throws Exception {
    fillOrder(simulation.createFirm(FIRM), "a", "100");
    simulation.restartGateway(1, ModelGateway.createEmptyTables(), false);
    simulation.gateways[1].isFeedStalled = true;
    logOn("141=Y", "35=A");
    logOn("141=Y 7007=1", "35=A");

    venue.logsTickSizes = false;
    connect("141=Y 7007=1");
    expectMessages();
    venue.clock.advance(Duration.ofSeconds(30).toNanos());
    expectMessages("35=5");
  }

  @Test
  void aTradeWaitsForFinalityAndForTheFirmToRead() throws Exception {
    int tradeCount = 3000;
    logOn("141=Y", "35=A");
    venue.isFinalityStalled = true;
    venue.enterOrder(FIRM, 0, OrderFlags.SELL, 100, tradeCount);
    IntStream.range(0, tradeCount).forEach(_ -> buyQuantity(1));
    expectMessages();

    venue.isFinalityStalled = false;
    simulation.tick();
    IntStream.range(0, 10).forEach(_ -> session.poll());
    int count = readMessages().size();
    assertThat(count).isLessThan(tradeCount / 2);
    for (int pollCount = 0; pollCount < 10; pollCount++) {
      session.poll();
      count += readMessages().size();
    }
    assertThat(count).isEqualTo(tradeCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "141=N",
        "141=Y 108=0",
        "141=Y 108=121",
        "141=Y 7007=-1",
        "141=Y 7007=x",
        "141=Y 7007=2"
      })
  void anInvalidLogonGetsALogout(String fields) throws Exception {
    logOn(fields, "35=5");
    assertThat(session.isEnded()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"35=5", "35=2 7=1 16=0", "35=D 11=a 54=1 44=1 38=1", "35=q 11=a 530=7"})
  void aLogoutOrAnyRequestEndsIt(String fields) throws Exception {
    logOn("141=Y", "35=A");
    session.receiveMessage(createReceivedMessage(fields));
    expectMessages("35=5");
    assertThat(session.isEnded()).isTrue();
    assertThat(venue.getLastStep()).isZero();
  }

  @Test
  void hasHeartbeatsInBothDirections() throws Exception {
    logOn("141=Y", "35=A");
    session.receiveMessage(createReceivedMessage("35=1 112=x"));
    expectMessages("35=0 112=x");
    for (String expectedFields : List.of("35=0", "35=1", "35=5")) {
      venue.clock.advance(Duration.ofSeconds(30).toNanos());
      expectMessages(expectedFields);
    }
  }

  @Test
  void aFeedThatEveryReplicaHasFailedEndsTheSession() throws Exception {
    logOn("141=Y", "35=A");
    simulation.gateways[1].isFeedStalled = true;
    expectMessages();
    simulation.gateways[1].feedFailure = "no response within the timeout";
    for (int count = 0; count < 49; count++) {
      simulation.runFor(99);
      expectMessages();
    }
    simulation.runFor(99);
    expectMessages("35=5");
  }

  @Test
  void aStepThatIsInNoArchiveGetsALogout() throws Exception {
    buyQuantity(1);
    venue.firstStoredStep = 2;
    logOn("141=Y 7007=1", "35=A");
    expectMessages("35=5");
  }

  private void buyQuantity(int quantity) {
    venue.enterOrder(0, 0, OrderFlags.BUY, 100, quantity);
  }

  private void changeTickSize(String tickSize) {
    venue.tickSize = new BigDecimal(tickSize);
    simulation.restartGateway(0);
    simulation.restartGateway(1);
  }

  private void fillOrder(SimulatedFirm firm, String clOrdId, String price) {
    simulation.logOn(firm, 0, "");
    simulation.exchange(firm, "35=D 11=%s 54=2 44=%s 38=1".formatted(clOrdId, price), "150=0");
    buyQuantity(1);
    simulation.expectReports(firm, "150=F 31=" + price);
  }

  private void logOn(String fields, String expectedReply) throws Exception {
    connect(fields);
    expectMessages(expectedReply);
  }

  private void connect(String fields) throws Exception {
    connection = new Connection(new Socket(), null);
    simulation.tick();
    session =
        new DropCopySession(
            Logon.parse(createReceivedMessage(LOGON + fields), 0),
            connection,
            simulation.gateways[1].createLog(),
            simulation.gateways[1].agent::postTickSizeQuery,
            venue.clock,
            venue::getTimeMicros);
    session.poll();
  }

  private List<Message> expectMessages(String... expectedMessages) throws IOException {
    simulation.tick();
    session.poll();
    List<Message> messages = readMessages();
    assertThat(messages).hasSameSizeAs(expectedMessages);
    IntStream.range(0, messages.size())
        .forEach(index -> assertFields(messages.get(index), expectedMessages[index]));
    return messages;
  }

  private List<Message> readMessages() throws IOException {
    List<Message> messages = new ArrayList<>();
    for (byte[] bytes; (bytes = connection.pollOutput()) != null; ) {
      for (var input = new ByteArrayInputStream(bytes); input.available() > 0; ) {
        messages.add(MessageReader.readMessage(input));
      }
    }
    return messages;
  }
}
