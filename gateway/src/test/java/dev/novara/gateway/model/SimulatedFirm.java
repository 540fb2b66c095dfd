package dev.novara.gateway.model;

import static dev.novara.gateway.FixMessages.getValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.novara.gateway.FixMessages;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.gateway.transport.MessageReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A firm's FIX engine without threads. It keeps its sequence numbers, fills gaps in both
 * directions, and checks that a sequence number never has two meanings.
 */
public final class SimulatedFirm {
  public final int number;

  /** The application messages and Logouts, once each and in order. */
  public final ArrayDeque<Message> reports = new ArrayDeque<>();

  /** It holds from a Logon with ResetSeqNumFlag until its reply. */
  public boolean isResetRequired;

  private final ModelVenue venue;
  private final List<Message> sentMessages = new ArrayList<>();
  private final Map<Integer, String> contentsByNumber = new HashMap<>();
  private ModelGateway gateway;
  private Connection connection;
  private int expectedNumber = 1;
  private int requestedNumber;
  private boolean isLoggedOn;
  private boolean hasProvisionalResults;
  private int logonReplyCount;

  public SimulatedFirm(ModelVenue venue, int number) {
    this.venue = venue;
    this.number = number;
  }

  public boolean isConnected() {
    return connection != null;
  }

  public boolean isLoggedOn() {
    return isLoggedOn;
  }

  public int getExpectedNumber() {
    return expectedNumber;
  }

  public int getLogonReplyCount() {
    return logonReplyCount;
  }

  public boolean isConnectedTo(ModelGateway candidate) {
    return connection != null && gateway.equals(candidate);
  }

  /** Abandons any earlier connection. {@code extraFields} is empty or starts with a space. */
  public void connect(ModelGateway newGateway, String extraFields) {
    gateway = newGateway;
    connection = new Connection(new Socket(), null);
    isLoggedOn = false;
    requestedNumber = 0;
    if (extraFields.contains("141=Y")) {
      clearNumbers();
    }
    try {
      Message logon = parseMessage(storeMessage("35=A 98=0 108=120" + extraFields));
      gateway.agent.postConnect(connection, Logon.parse(logon, venue.clock.nanoTime()));
    } catch (ProtocolException exception) {
      throw new AssertionError(exception);
    }
  }

  /** Sends a Logon with ResetSeqNumFlag on the current connection. */
  public void resetNumbers(String extraFields) {
    clearNumbers();
    isLoggedOn = false;
    send("35=A 98=0 108=120 141=Y" + extraFields);
  }

  /** Sends a Logout, and no further request. */
  public void logOut() {
    isLoggedOn = false;
    send("35=5");
  }

  public void disconnect() {
    if (connection != null) {
      gateway.agent.postEndOfInput(number, connection, "closed");
    }
    connection = null;
    isLoggedOn = false;
  }

  public void send(String fields) {
    writeMessage(storeMessage(fields));
  }

  /** Reads what the gateway has released. */
  public void poll() {
    for (byte[] bytes; connection != null && (bytes = connection.pollOutput()) != null; ) {
      parseMessages(bytes).forEach(this::receiveMessage);
      if (bytes.length == 0) {
        disconnect();
      }
    }
  }

  static List<Message> parseMessages(byte[] bytes) {
    List<Message> messages = new ArrayList<>();
    try {
      for (var input = new ByteArrayInputStream(bytes); input.available() > 0; ) {
        messages.add(MessageReader.readMessage(input));
      }
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
    return messages;
  }

  private void clearNumbers() {
    isResetRequired = true;
    requestedNumber = 0;
    sentMessages.clear();
    contentsByNumber.clear();
    expectedNumber = 1;
  }

  private void receiveMessage(Message message) {
    DataDictionary dictionary =
        hasProvisionalResults ? FixMessages.LENIENT_DICTIONARY : FixMessages.DICTIONARY;
    assertThatCode(() -> dictionary.validate(message)).doesNotThrowAnyException();
    int messageNumber = Integer.parseInt(getValue(message, 34));
    String type = getValue(message, 35);
    isResetRequired &= !getValue(message, 141).equals("Y");
    if (isResetRequired && !type.equals("5")) {
      // It has a number of the earlier sequence.
      return;
    }
    boolean isResent = getValue(message, 43).equals("Y");
    assertThat(isResent || messageNumber >= expectedNumber)
        .as("%s has a new MsgSeqNum", message)
        .isTrue();
    if (type.equals("4")) {
      IntStream.range(messageNumber, Integer.parseInt(getValue(message, 36)))
          .forEach(skipped -> checkContent(skipped, ""));
    } else {
      checkContent(
          messageNumber,
          message.isAdmin() ? "" : getValue(message, 11) + " " + getValue(message, 17));
    }
    if (type.equals("A")) {
      isLoggedOn = true;
      logonReplyCount++;
    }
    if (type.equals("2") && !isResent) {
      resendMessages(Integer.parseInt(getValue(message, 7)));
    } else if (type.equals("A") && message.isSetField(789)) {
      resendMessages(Integer.parseInt(getValue(message, 789)));
    }
    if (type.equals("5")) {
      // A Logout is valid after a gap too.
      reports.add(message);
    }
    if (messageNumber > expectedNumber && !isResetRequired && expectedNumber > requestedNumber) {
      requestedNumber = messageNumber;
      send("35=2 7=" + expectedNumber + " 16=0");
    } else if (messageNumber <= expectedNumber && type.equals("4")) {
      expectedNumber = Math.max(expectedNumber, Integer.parseInt(getValue(message, 36)));
    } else if (messageNumber == expectedNumber) {
      expectedNumber++;
      if (type.equals("1")) {
        send("35=0 112=" + getValue(message, 112));
      } else if (message.isApp() || type.equals("3")) {
        reports.add(message);
      }
    }
  }

  private void checkContent(int messageNumber, String content) {
    assertThat(contentsByNumber.computeIfAbsent(messageNumber, _ -> content))
        .as("the content of message %d of firm %d", messageNumber, number)
        .isEqualTo(content);
  }

  private void resendMessages(int firstNumber) {
    for (int index = firstNumber - 1; index < sentMessages.size(); index++) {
      var message = (Message) sentMessages.get(index).clone();
      if (message.isAdmin()) {
        message = createMessage("35=4 123=Y 36=" + (index + 2), index + 1);
      }
      message.getHeader().setBoolean(43, true);
      message.getHeader().setString(122, getValue(message, 52));
      message.getHeader().setString(52, formatTime());
      writeMessage(message);
    }
  }

  private Message storeMessage(String fields) {
    hasProvisionalResults |= fields.contains("7002=Y");
    sentMessages.add(createMessage(fields, sentMessages.size() + 1));
    return sentMessages.getLast();
  }

  private Message createMessage(String fields, int messageNumber) {
    String header = " 52=%s 49=FIRM%d 34=%d".formatted(formatTime(), number, messageNumber);
    return FixMessages.createMessage(fields.replaceFirst("^35=\\w+", "$0" + header));
  }

  private String formatTime() {
    Instant time = Instant.EPOCH.plus(venue.getTimeMicros(), ChronoUnit.MICROS);
    return UtcTimestampConverter.convert(
        LocalDateTime.ofInstant(time, ZoneOffset.UTC), UtcTimestampPrecision.MILLIS);
  }

  private void writeMessage(Message message) {
    if (connection != null) {
      gateway.agent.postMessage(number, connection, parseMessage(message));
    }
  }

  private static Message parseMessage(Message message) {
    return MessageReader.parseMessage(message.toString());
  }
}
