package dev.novara.gateway.session;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.createMessage;
import static dev.novara.gateway.FixMessages.formatTime;
import static dev.novara.gateway.GatewayCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.FixClient;
import dev.novara.gateway.GatewayCluster;
import dev.novara.gateway.InProcessGateway;
import dev.novara.protocol.ClusterConfig;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * The session protocol, with explicit sequence numbers and a manual clock. No order of these tests
 * rests.
 */
@ExtendWith(GatewayCluster.Shared.class)
final class FixSessionTest {
  private static final String ORDER = "35=D 54=1 44=1 38=1 59=3";

  private static InProcessGateway gateway;

  private final FixClient client;

  FixSessionTest() throws Exception {
    client = gateway.createClient();
  }

  @BeforeAll
  static void startGateway(@TempDir Path directory) throws Exception {
    gateway = new InProcessGateway(directory);
  }

  @AfterAll
  static void stopGateway() {
    gateway.close();
  }

  @BeforeEach
  void logOn() throws Exception {
    client.connect().exchangeRaw(client.getLogonFields() + " 34=1", "35=A 34=1 789=");
  }

  @AfterEach
  void disconnect() throws Exception {
    client.close();
    waitUntil(() -> gateway.getSessionCount() == 0);
  }

  @Test
  void aResetNeedsSequenceNumberOneAndExecutesNoResentOrder() throws Exception {
    String firstTime = formatTime(0);
    client.exchangeRaw(ORDER + " 11=a 34=2", "150=0", "150=4");
    reconnect(" 34=4 141=Y", "35=5 34=4");
    client.assertDisconnected();
    reconnect(" 34=1 141=Y", "35=A 34=1", "150=0 97=Y", "150=4 97=Y");
    client.exchangeRaw(ORDER + " 11=a 34=2 43=Y 122=" + firstTime, "150=I 39=4");
    client.exchangeRaw(ORDER + " 11=a 34=3 97=Y 60=" + formatTime(-30), "150=I 39=4");
    client.exchangeRaw(ORDER + " 11=a 34=4", "150=0", "150=4");
  }

  @Test
  void aResetDiscardsTheMessagesBehindAGap() throws Exception {
    client.exchangeRaw(ORDER + " 11=a 34=3", "35=2 7=2 16=0");
    client.exchangeRaw(client.getLogonFields() + " 34=1 141=Y", "35=A 34=1 141=Y");
    client.exchangeRaw("35=1 112=x 34=2", "35=0 112=x");
    client.exchangeRaw("35=H 11=a 54=1 34=3", "150=I 39=8 103=5");
  }

  @Test
  void rejectsStaleOrdersByTheFirmsOwnClock() throws Exception {
    client.exchangeRaw(ORDER + " 11=a 34=2 43=Y 122=" + formatTime(-25), "150=8 103=8 58=stale");
    client.exchangeRaw(ORDER + " 11=a 34=3 52=" + formatTime(-25), "35=1");
    gateway.clock.advance(ConfirmationTracker.CLOCK_MEASUREMENT_TIMEOUT_NANOS);
    assertFields(client.readMessage(), "150=8 103=8");
    client.exchangeRaw("35=q 11=b 530=7 34=4 52=" + formatTime(-25), "35=r 531=7");
    reconnect(" 34=5 52=" + formatTime(-60), "35=A");
    client.exchangeRaw(ORDER + " 11=a 34=6 52=" + formatTime(-60), "150=0", "150=4");
  }

  @Test
  void resendsFromNextExpectedMsgSeqNum() throws Exception {
    client.exchangeRaw(ORDER + " 11=a 34=2", "150=0 34=2", "150=4 34=3");
    reconnect(" 34=3 789=3", "35=A 34=4 789=4", "150=4 34=3 43=Y", "35=4 34=4 36=5 123=Y");
    client.exchangeRaw("35=1 112=x 34=4", "35=0 34=5");
    reconnect(" 34=6 789=6", "35=A 34=6 789=5");
    client.exchangeRaw("35=1 112=y 34=5 43=Y 122=" + formatTime(-1), "35=0 34=7 112=y");
    reconnect(" 34=7 789=9", "35=5");
    client.assertDisconnected();
  }

  @Test
  void aLogoutWaitsForTheResend() throws Exception {
    int reportCount = 300;
    for (int index = 0; index < reportCount; index++) {
      client.exchangeRaw("35=H 11=a 54=1 34=" + (2 + index));
    }
    for (int index = 0; index < reportCount; index++) {
      assertFields(client.readMessage(), "150=I");
    }
    client.writeText(format("35=2 7=2 16=0 34=302") + format("35=5 34=303"));
    for (int index = 0; index < reportCount; index++) {
      assertFields(client.readMessage(), "150=I 43=Y 34=" + (2 + index));
    }
    assertFields(client.readMessage(), "35=5");
    reconnect(" 34=304", "35=A");
    client.exchangeRaw("35=1 112=x 34=305", "35=0");
  }

  @Test
  void aLogoutAfterAGapGetsAResendRequestFirst() throws Exception {
    client.exchangeRaw("35=5 34=3", "35=2 7=2 16=0");
    client.exchangeRaw("35=H 11=a 54=1 34=2 43=Y 122=" + formatTime(-1), "150=I", "35=5");
    client.assertDisconnected();
  }

  @Test
  void messagesBeyondTheGapBufferAreTakenFromTheResend() throws Exception {
    int lastNumber = 600;
    for (int number = 3; number <= lastNumber; number++) {
      client.exchangeRaw("35=1 112=" + number + " 34=" + number);
    }
    assertFields(client.readMessage(), "35=2 7=2 16=0");
    for (int number = 2; number <= lastNumber; number++) {
      client.exchangeRaw("35=1 112=%1$d 34=%1$d 43=Y 122=%2$s".formatted(number, formatTime(-1)));
    }
    for (int number = 2; number <= lastNumber; number++) {
      assertFields(client.readMessage(), "35=0 112=" + number);
    }
  }

  /** At seconds for each gap fill, the client's timeout would end this test. */
  @Test
  void aGapFillCostsNothingForTheNumbersThatItSkips() throws Exception {
    int number = 2;
    for (int newNumber = 1_999_999_000; newNumber < 1_999_999_500; number = newNumber++) {
      client.exchangeRaw("35=4 123=Y 34=" + number + " 36=" + newNumber);
    }
    client.exchangeRaw("35=1 112=x 34=" + number, "35=0 112=x");
  }

  @Test
  void ignoresGarbledMessages() throws Exception {
    String request = format("35=1 112=x 34=2");
    client.writeText("GET / HTTP/1.1\r\n" + request.replace("112=x", "112=y"));
    client.writeText(request.replace("112=x", "112=xyz") + request.replace("112=x", "11x=2"));
    client.exchangeRaw("35=1 112=z 34=2", "35=0 34=2 112=z");
    client.writeText("8=FIX.4.4\u00019=999999999\u0001");
    client.assertDisconnected();
  }

  @Test
  void logsOutForAWrongBeginStringOrIntervalOrNoSequenceNumber() throws Exception {
    client.exchangeRaw("35=0 34=2 8=FIX.4.2", "35=5");
    client.assertDisconnected();
    reconnect(" 34=3", "35=A");
    client.exchangeRaw("35=0", "35=5");
    client.assertDisconnected();
    reconnect(" 34=4 108=-1", "35=5");
    client.assertDisconnected();
  }

  /** Only the cluster's gateway has a log file. Its clock can cause a TestRequest at any time. */
  @Test
  void logsTlsFailuresAndNoPassword(GatewayCluster venue) throws Exception {
    try (FixClient other = venue.createClient().logOn("")) {
      other.exchange("35=BE 923=a 924=99 553=x 554=secret1 925=secret2", "35=3 371=924");
      other.exchangeRaw("35=BE 923=a 924=1 553=x 554=secret3");
      other.expect("35=5");
    }
    ClusterConfig.Gateway config = venue.config.gateways().getFirst();
    try (var socket = new Socket(config.host(), config.port())) {
      socket.getOutputStream().write(format("35=A 34=1").getBytes(StandardCharsets.US_ASCII));
      waitUntil(() -> venue.readGatewayLog().contains("TLS failed with"));
    }
    assertThat(venue.readGatewayLog())
        .contains("field=924")
        .doesNotContain(List.of("secret", "554=", "[warning]"));
  }

  private void reconnect(String logonFields, String... expectedReplies) throws Exception {
    disconnect();
    client.connect().exchangeRaw(client.getLogonFields() + logonFields, expectedReplies);
  }

  private String format(String fields) {
    return createMessage(fields + " 49=FIRM" + client.firm).toString();
  }
}
