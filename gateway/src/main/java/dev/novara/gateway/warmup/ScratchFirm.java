package dev.novara.gateway.warmup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.gateway.session.UtcTimestamps;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import dev.novara.gateway.transport.SessionHandler;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.agrona.concurrent.NanoClock;
import quickfix.Message;

/** A FIX engine without a socket. In the fields that it takes, '|' ends each field. */
final class ScratchFirm {
  static final String SYMBOL = "SCRATCH";

  /** That of each order but the first of a session. */
  static final int QUANTITY = 10;

  private static final String CHECKSUM_FIELD = "\u000110=";

  private final int number;
  private final SessionHandler gateway;
  private final NanoClock clock;
  private final SplittableRandom random;
  private Connection connection = new Connection(new Socket(), null);
  private long sentCount;
  private long receivedCount;
  private long expectedCount;
  private long lastId;

  ScratchFirm(int number, SessionHandler gateway, NanoClock clock) {
    this.clock = clock;
    this.number = number;
    this.gateway = gateway;
    random = new SplittableRandom(number);
  }

  /** Logs on, and enters the order with which all IOC orders of the session trade. */
  void logOn() throws IOException {
    connection = new Connection(new Socket(), null);
    Message logon = createMessage("A", "98=0|108=120|789=" + (receivedCount + 1) + "|");
    gateway.postConnect(connection, Logon.parse(logon, clock.nanoTime()));
    expectedCount++;
    sendRequest("D", "38=1000000|40=2|44=1000|54=1|59=1|");
  }

  /** Sends an IOC order, or a limit order that it may replace and cancel at once. */
  void sendRequests() throws IOException {
    int choice = random.nextInt(16);
    if (choice == 0) {
      sendRequest("D", "38=" + QUANTITY + "|40=2|44=1000|54=2|59=3|");
      expectedCount += 2;
      return;
    }
    String side = "54=" + (1 + choice % 2) + "|";
    String terms = "38=" + QUANTITY + "|40=2|59=" + random.nextInt(2) + "|" + side;
    sendRequest("D", terms + "44=" + random.nextInt(1, 200_000) + "|");
    if (choice < 4) {
      sendRequest("G", terms + "41=order-" + lastId + "|44=200000|");
    }
    if (choice < 15) {
      sendRequest("F", side + "41=order-" + lastId + "|");
    }
  }

  /** Reads the gateway's output, and returns whether all requests have their reports. */
  boolean pollReports() {
    for (byte[] bytes; (bytes = connection.pollOutput()) != null; ) {
      String text = new String(bytes, ISO_8859_1);
      for (int index = 0; (index = text.indexOf(CHECKSUM_FIELD, index + 1)) >= 0; ) {
        receivedCount++;
      }
      if (text.contains("\u000158=")) {
        throw new IllegalStateException("expected no Text(58), but got " + text);
      }
    }
    return receivedCount >= expectedCount;
  }

  void disconnect() {
    gateway.postEndOfInput(number, connection, "the warm-up has ended its session");
  }

  private void sendRequest(String type, String fields) throws IOException {
    String commonFields = "11=order-" + ++lastId + "|55=" + SYMBOL + "|60=" + formatTime() + "|";
    gateway.postMessage(number, connection, createMessage(type, commonFields + fields));
    expectedCount++;
  }

  private Message createMessage(String type, String fields) throws IOException {
    String body =
        "35="
            + type
            + "|34="
            + ++sentCount
            + "|49="
            + Logon.FIRM_COMP_ID_PREFIX
            + number
            + "|52="
            + formatTime()
            + "|56="
            + Logon.VENUE_COMP_ID
            + "|"
            + fields;
    String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
    text += String.format(Locale.ROOT, "10=%03d\u0001", text.chars().sum() % 256);
    var input = new ByteArrayInputStream(text.getBytes(ISO_8859_1));
    return Objects.requireNonNull(
        MessageReader.readMessage(new BufferedInputStream(input, text.length())));
  }

  private static String formatTime() {
    return UtcTimestamps.formatMillis(LocalDateTime.now(ZoneOffset.UTC));
  }
}
