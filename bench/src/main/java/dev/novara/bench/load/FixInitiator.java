package dev.novara.bench.load;

import dev.novara.client.RemoteConfig;
import dev.novara.client.remote.ByteStream;
import dev.novara.client.remote.GatewayConnector;
import dev.novara.client.remote.TlsStream;
import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * One firm's FIX session, which continues at the next gateway after a failure. In the fields that
 * it takes, '|' ends each field.
 */
final class FixInitiator {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);
  private static final int HEARTBEAT_SECONDS = 120;
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A gateway that owes an answer and is silent this long is left, if there is another. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request that has no answer yet, and that a gateway may therefore ask for. */
  record SentMessage(long number, String type, String fields, String sendingTime) {}

  private final RemoteConfig config;
  private final SSLContext tlsContext;
  private final SessionGroup.Member member;
  private final Supplier<Stream<SentMessage>> openMessages;
  private final Consumer<FixMessage> reportHandler;
  private final byte[] inputBytes = new byte[4 * ByteStream.MIN_READ_BYTES];
  private final FixMessage message = new FixMessage(inputBytes);
  private final ByteBuffer input = ByteBuffer.wrap(inputBytes);
  private final StringBuilder text = new StringBuilder();
  private ByteBuffer output = ByteBuffer.allocate(ByteStream.MIN_READ_BYTES);
  private @Nullable CompletableFuture<ByteStream> connecting;
  private @Nullable ByteStream stream;
  private int gatewayIndex;
  private long nextSentNumber = 1;
  private long nextReceivedNumber = 1;

  /** The gateway is resending the messages up to this number. */
  private long requestedNumber;

  private boolean isLoggedOn;
  private long eventNanos;
  private long timeMillis;
  private String time = "";

  /** {@code config} has the gateways' FIX ports. */
  FixInitiator(
      RemoteConfig config,
      SSLContext tlsContext,
      SessionGroup.Member member,
      Supplier<Stream<SentMessage>> openMessages,
      Consumer<FixMessage> reportHandler) {
    this.config = config;
    this.tlsContext = tlsContext;
    this.member = member;
    this.openMessages = openMessages;
    this.reportHandler = reportHandler;
    gatewayIndex = config.firm() % config.gateways().size();
    eventNanos = System.nanoTime() - RETRY_NANOS;
  }

  boolean isLoggedOn() {
    return isLoggedOn;
  }

  /** Returns the time as a UTCTimestamp. */
  String formatTime() {
    long nowMillis = System.currentTimeMillis();
    if (nowMillis != timeMillis) {
      timeMillis = nowMillis;
      time = TIME_FORMAT.format(Instant.ofEpochMilli(nowMillis));
    }
    return time;
  }

  /** Queues a message for the next {@link #flush}. */
  SentMessage sendMessage(String type, String fields) {
    var sent = new SentMessage(nextSentNumber++, type, fields, formatTime());
    appendMessage(sent, "");
    return sent;
  }

  /** Returns the count of received messages. {@code isAwaiting} says that a request is open. */
  int poll(long nowNanos, boolean isAwaiting) {
    if (!isAwaiting && isLoggedOn) {
      eventNanos = nowNanos;
    }
    if (!member.takePoll(nowNanos)) {
      return 0;
    }
    int count = 0;
    try {
      if (stream == null) {
        continueConnecting(nowNanos);
        return 0;
      }
      while (stream != null && stream.read(input) > 0) {
        eventNanos = nowNanos;
        for (input.flip(); stream != null && message.tryParse(input); count++) {
          handleMessage();
        }
        input.compact();
      }
      if (config.gateways().size() > 1 && nowNanos - eventNanos > SILENCE_NANOS) {
        disconnect();
      }
    } catch (IOException _) {
      disconnect();
    }
    flush();
    return count;
  }

  void flush() {
    try {
      if (stream != null) {
        stream.write(output.flip());
        output.compact();
      }
    } catch (IOException _) {
      disconnect();
    }
  }

  void disconnect() {
    CloseHelper.quietClose(stream);
    stream = null;
    isLoggedOn = false;
    gatewayIndex = (gatewayIndex + 1) % config.gateways().size();
  }

  private void continueConnecting(long nowNanos) throws IOException {
    CompletableFuture<ByteStream> attempt = connecting;
    if (attempt == null && nowNanos - eventNanos >= RETRY_NANOS) {
      InetSocketAddress address = config.gateways().get(gatewayIndex);
      connecting = CompletableFuture.supplyAsync(() -> connect(address), Thread.ofVirtual()::start);
    } else if (attempt != null && attempt.isDone()) {
      connecting = null;
      eventNanos = nowNanos;
      if (attempt.isCompletedExceptionally()) {
        disconnect();
        return;
      }
      stream = attempt.resultNow();
      stream.register(member.getSelector(), member);
      input.clear();
      output.clear();
      requestedNumber = 0;
      // Until a gateway has replied, none may know the numbers.
      boolean isReset = nextReceivedNumber == 1;
      nextSentNumber = isReset ? 1 : nextSentNumber;
      sendMessage(
          "A",
          "98=0|108="
              + HEARTBEAT_SECONDS
              + (isReset ? "|141=Y" : "")
              + "|554="
              + config.password()
              + "|");
      flush();
    }
  }

  private ByteStream connect(InetSocketAddress address) {
    SocketChannel socket = null;
    try {
      socket = SocketChannel.open();
      SocketChannel timedSocket = socket;
      var success = new CompletableFuture<Boolean>();
      var unused =
          success
              .completeOnTimeout(false, CONNECT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .thenAccept(isSuccess -> CloseHelper.quietClose(isSuccess ? null : timedSocket));
      socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
      ByteStream result =
          TlsStream.runHandshake(socket, GatewayConnector.createEngine(tlsContext, address));
      socket.configureBlocking(false);
      success.complete(true);
      return result;
    } catch (IOException exception) {
      CloseHelper.quietClose(socket);
      throw new UncheckedIOException(exception);
    }
  }

  private void handleMessage() {
    long number = message.getNumber(34);
    char type = message.getChar(35);
    boolean isResent = message.getChar(43) == 'Y';
    if (number < nextReceivedNumber && !isResent) {
      throw new NovaraException(
          "firm %d got MsgSeqNum %d, but expected %d"
              .formatted(config.firm(), number, nextReceivedNumber));
    }
    isLoggedOn |= type == 'A';
    if (type == '2' && !isResent) {
      resendMessages(message.getNumber(7));
    }
    if (number > nextReceivedNumber && nextReceivedNumber > requestedNumber) {
      requestedNumber = number;
      sendMessage("2", "7=" + nextReceivedNumber + "|16=0|");
    } else if (number <= nextReceivedNumber && type == '4') {
      nextReceivedNumber = Math.max(nextReceivedNumber, message.getNumber(36));
    } else if (number == nextReceivedNumber) {
      nextReceivedNumber++;
      switch (type) {
        case '1' -> sendMessage("0", "112=" + message.getText(112) + "|");
        case '5' -> disconnect();
        case '8', '9' -> reportHandler.accept(message);
        case '3', 'j' ->
            throw new NovaraException(
                "the gateway rejected a message of firm "
                    + config.firm()
                    + ": "
                    + message.getText(58));
        default -> {}
      }
    }
  }

  private void resendMessages(long firstNumber) {
    long number = firstNumber;
    for (SentMessage sent :
        openMessages.get().filter(open -> open.number >= firstNumber).toList()) {
      fillGap(number, sent.number);
      appendMessage(sent, "43=Y|122=" + sent.sendingTime + "|");
      number = sent.number + 1;
    }
    fillGap(number, nextSentNumber);
  }

  private void fillGap(long firstNumber, long endNumber) {
    if (firstNumber < endNumber) {
      String now = formatTime();
      appendMessage(
          new SentMessage(firstNumber, "4", "123=Y|36=" + endNumber + "|", now),
          "43=Y|122=" + now + "|");
    }
  }

  private void appendMessage(SentMessage sent, String headerFields) {
    text.setLength(0);
    text.append("35=")
        .append(sent.type)
        .append("|34=")
        .append(sent.number)
        .append("|49=FIRM")
        .append(config.firm());
    text.append("|52=")
        .append(formatTime())
        .append("|56=NOVARA|")
        .append(headerFields)
        .append(sent.fields);
    text.insert(0, "8=FIX.4.4|9=" + text.length() + "|");
    if (output.remaining() < text.length() + "10=000|".length()) {
      output = ByteBuffer.allocate(2 * output.capacity()).put(output.flip());
    }
    int checksum = putText(0) % 256;
    text.append("10=").append(Integer.toString(1000 + checksum), 1, 4).append('|');
    var unused = putText(text.length() - "10=000|".length());
  }

  /**
   * Appends the text from {@code startIndex} on to the output, and returns the sum of those bytes.
   */
  private int putText(int startIndex) {
    int sum = 0;
    for (int index = startIndex; index < text.length(); index++) {
      char value = text.charAt(index) == '|' ? FixMessage.SEPARATOR : text.charAt(index);
      output.put((byte) value);
      sum += value;
    }
    return sum;
  }
}
