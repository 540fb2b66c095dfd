package dev.novara.audit.fix;

import dev.novara.audit.fix.FixRecord.LogonKind;
import dev.novara.audit.record.Venue;
import dev.novara.protocol.ClusterConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The initiator's side of the FIX session protocol: sequence numbers, resends and resets. */
final class FixSession {
  private static final long REPLY_TIMEOUT_NANOS = 10_000_000_000L;

  /**
   * The gateway waits 0.5 s for a confirming Heartbeat, so an earlier reply shows that it has one.
   */
  private static final long CONFIRMED_LOGOUT_NANOS = 450_000_000;

  private static final String RESET_DEMAND = "log on with ResetSeqNumFlag";

  private enum State {
    DISCONNECTED,
    LOGON_SENT,
    LOGGED_ON,
    LOGOUT_SENT
  }

  /** A reset whose Logon got no reply may have been stored or not. */
  private enum Reset {
    NONE,
    /** The log was restored. The Logons have no reset until the gateway has demanded one. */
    EXPECTED,
    DUE,
    UNCONFIRMED
  }

  interface LogonConsumer {
    void accept(
        long requestNanos, long replyNanos, LogonKind kind, int gatewayIndex, long confirmedCount);
  }

  private final int firm;
  private final List<ClusterConfig.Gateway> gateways;
  private final RandomGenerator gatewayRandom;
  private final Consumer<FixMessage> reportConsumer;
  private final Consumer<String> violationConsumer;
  private final LogonConsumer logonConsumer;
  private final NavigableMap<Long, FixMessage> sentRequests = new TreeMap<>();
  private final Map<Long, FixMessage> receivedReports = new HashMap<>();
  private @Nullable FixConnection connection;
  private State state = State.DISCONNECTED;
  private Reset reset = Reset.NONE;
  private boolean isResetRequested;
  private long nextSentNumber = 1;
  private long nextExpectedNumber = 1;
  private long highestReceivedNumber;
  private long gapEndNumber;
  private long receiveNanos;
  private long logonRequestNanos;
  private long logoutRequestNanos;
  private boolean hasConfirmedLogout;
  private int gatewayIndex;

  /** The NextExpectedMsgSeqNum of the last Logon, or 0. */
  private long logonExpectedNumber;

  private long reportCount;

  /** The count of reports whose confirmation by a Heartbeat the gateway is known to have stored. */
  private long confirmedCount;

  /** Whether either side has resent on this connection. A Heartbeat can then confirm nothing. */
  private boolean hasResend;

  /**
   * {@code reportConsumer} gets each application message once, in order. {@code logonConsumer} gets
   * the times of each confirmed Logon and of its reply, its kind, its gateway and the count of
   * confirmed reports.
   */
  FixSession(
      int firm,
      List<ClusterConfig.Gateway> gateways,
      RandomGenerator gatewayRandom,
      Consumer<FixMessage> reportConsumer,
      Consumer<String> violationConsumer,
      LogonConsumer logonConsumer) {
    this.logonConsumer = logonConsumer;
    this.firm = firm;
    this.gateways = gateways;
    this.gatewayRandom = gatewayRandom;
    this.reportConsumer = reportConsumer;
    this.violationConsumer = violationConsumer;
  }

  boolean isConnected() {
    return state != State.DISCONNECTED;
  }

  /** Returns whether the session is logged on, and misses no message. */
  boolean isReady() {
    return state == State.LOGGED_ON && nextExpectedNumber > highestReceivedNumber;
  }

  long getSentCount() {
    return nextSentNumber - 1;
  }

  /** Continues the sequence numbers of {@code earlier}, as a firm that knows of no restore. */
  void continueAfterRestore(FixSession earlier) {
    reset = Reset.EXPECTED;
    nextSentNumber = earlier.nextSentNumber;
    nextExpectedNumber = earlier.nextExpectedNumber;
  }

  void logOn(boolean sendsNextExpectedNumber) throws IOException {
    gatewayIndex = gatewayRandom.nextInt(gateways.size());
    ClusterConfig.Gateway gateway = gateways.get(gatewayIndex);
    Path gatewayDirectory = gateways.getFirst().directory();
    var address = new InetSocketAddress(gateway.host(), gateway.port());
    String password =
        Files.readString(gatewayDirectory.resolve("passwords/firm" + firm + ".password")).strip();
    connection = new FixConnection(address, gatewayDirectory.resolve("tls.crt"));
    state = State.LOGON_SENT;
    receiveNanos = System.nanoTime();
    logonRequestNanos = receiveNanos;
    gapEndNumber = 0;
    isResetRequested = false;
    hasResend = false;
    FixMessage logon =
        FixMessage.create("A")
            .set(Tag.ENCRYPT_METHOD, 0)
            // With 1 s, the gateway asks for confirmations within a session.
            .set(Tag.HEART_BT_INT, Venue.hasCancelOnDisconnect(firm) || firm / 2 % 2 == 0 ? 30 : 1)
            .set(Tag.PASSWORD, password)
            .set(Tag.CANCEL_ON_DISCONNECT, Venue.hasCancelOnDisconnect(firm) ? "Y" : "N");
    if (reset == Reset.DUE) {
      reset = Reset.UNCONFIRMED;
      nextSentNumber = 1;
      nextExpectedNumber = 1;
      highestReceivedNumber = 0;
      sentRequests.clear();
      receivedReports.clear();
      logon.set(Tag.RESET_SEQ_NUM_FLAG, "Y");
    } else if (sendsNextExpectedNumber && reset == Reset.NONE) {
      logon.set(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, nextExpectedNumber);
      // The gateway must then resend without a request.
      gapEndNumber = Long.MAX_VALUE;
    }
    logonExpectedNumber = logon.getLong(Tag.NEXT_EXPECTED_MSG_SEQ_NUM);
    sendMessage(logon);
  }

  /** The next Logon resets the sequence numbers if {@code shouldReset} and no message is lost. */
  void logOut(boolean shouldReset) throws IOException {
    state = State.LOGOUT_SENT;
    isResetRequested = shouldReset;
    receiveNanos = System.nanoTime();
    logoutRequestNanos = receiveNanos;
    sendMessage(FixMessage.create("5"));
  }

  /** Drops the unread input. */
  void disconnect() {
    CloseHelper.quietClose(connection);
    connection = null;
    state = State.DISCONNECTED;
  }

  /** A request that {@code isWithheld} leaves a gap, and is sent only when the gateway asks. */
  void sendRequest(FixMessage request, boolean isWithheld) throws IOException {
    sentRequests.put(nextSentNumber, request);
    addHeader(request, nextSentNumber++);
    if (isWithheld) {
      sendMessage(FixMessage.create("0"));
    } else {
      writeMessage(request);
    }
  }

  /** Asks again for the last {@code count} messages, which must come back unchanged. */
  void requestRepeats(int count) throws IOException {
    sendResendRequest(Math.max(1, nextExpectedNumber - count), nextExpectedNumber - 1);
  }

  /** Handles the input until it pauses, or for {@code maxCount} messages. */
  void receiveMessages(int maxCount) throws IOException {
    for (int count = 0; count < maxCount && connection != null; count++) {
      FixMessage message = connection.readMessage();
      if (message == null) {
        break;
      }
      receiveNanos = System.nanoTime();
      handleMessage(message);
    }
    if (!isReady() && System.nanoTime() - receiveNanos > REPLY_TIMEOUT_NANOS) {
      disconnect();
    }
  }

  private void handleMessage(FixMessage message) throws IOException {
    long number = message.getLong(Tag.MSG_SEQ_NUM);
    String type = message.getType();
    if (reset == Reset.EXPECTED) {
      handleReplyAfterRestore(message);
      return;
    }
    if (reset == Reset.UNCONFIRMED && !type.equals("A")) {
      // Only a gateway that has not stored the reset gives one of these reasons.
      String reason = message.get(Tag.TEXT);
      if (reason.contains("too low") || reason.contains(RESET_DEMAND)) {
        reset = Reset.DUE;
      }
      disconnect();
      return;
    }
    hasResend |= number != nextExpectedNumber || type.equals("2");
    if (number < nextExpectedNumber) {
      checkRepeat(message, number);
      return;
    }
    highestReceivedNumber = Math.max(highestReceivedNumber, number);
    if (number == nextExpectedNumber) {
      nextExpectedNumber = type.equals("4") ? message.getLong(Tag.NEW_SEQ_NO) : number + 1;
      acceptMessage(message, number);
    }
    switch (type) {
      case "A" -> {
        state = State.LOGGED_ON;
        logonConsumer.accept(
            logonRequestNanos, receiveNanos, getLogonKind(number), gatewayIndex, confirmedCount);
        reset = Reset.NONE;
        hasConfirmedLogout = false;
        gapEndNumber = Math.min(gapEndNumber, number);
      }
      case "0" -> {
        if (!hasResend && !message.get(Tag.TEST_REQ_ID).isEmpty()) {
          confirmedCount = message.getLong(Tag.TEST_REQ_ID);
        }
      }
      case "1" -> {
        sendMessage(FixMessage.create("0").set(Tag.TEST_REQ_ID, message.get(Tag.TEST_REQ_ID)));
        if (state == State.LOGGED_ON && !hasResend) {
          // Its answer shows that the gateway has stored that Heartbeat.
          sendMessage(FixMessage.create("1").set(Tag.TEST_REQ_ID, reportCount));
        }
      }
      case "2" -> {
        // The gateway would drop the requests that it asks for after its Logout.
        isResetRequested = false;
        resendRequests(message.getLong(Tag.BEGIN_SEQ_NO), message.getLong(Tag.END_SEQ_NO));
      }
      case "5" -> {
        hasConfirmedLogout |=
            state == State.LOGOUT_SENT
                && message.get(Tag.TEXT).isEmpty()
                && receiveNanos - logoutRequestNanos < CONFIRMED_LOGOUT_NANOS;
        if (isResetRequested
            && message.get(Tag.TEXT).isEmpty()
            && nextExpectedNumber == number + 1) {
          reset = Reset.DUE;
        }
        disconnect();
        return;
      }
      default -> {}
    }
    if (nextExpectedNumber <= highestReceivedNumber && nextExpectedNumber > gapEndNumber) {
      gapEndNumber = highestReceivedNumber;
      sendResendRequest(nextExpectedNumber, 0);
    }
  }

  /** A confirmed Logon is recorded without a reset, which the checker rejects. */
  private void handleReplyAfterRestore(FixMessage message) {
    if (message.getType().equals("A")) {
      logonConsumer.accept(
          logonRequestNanos, receiveNanos, LogonKind.PLAIN, gatewayIndex, confirmedCount);
      reset = Reset.DUE;
    } else if (message.get(Tag.TEXT).contains(RESET_DEMAND)) {
      reset = Reset.DUE;
    }
    disconnect();
  }

  private LogonKind getLogonKind(long replyNumber) {
    if (hasConfirmedLogout) {
      return LogonKind.CONFIRMING;
    }
    if (reset != Reset.NONE) {
      return LogonKind.RESET;
    }
    return replyNumber == logonExpectedNumber ? LogonKind.CONFIRMING : LogonKind.PLAIN;
  }

  private void acceptMessage(FixMessage message, long number) {
    switch (message.getType()) {
      case "0", "1", "2", "4", "5", "A" -> {}
      case "3" -> {
        FixMessage request = sentRequests.get(message.getLong(Tag.REF_SEQ_NUM));
        if (request != null) {
          reportCount++;
          reportConsumer.accept(message.set(Tag.CL_ORD_ID, request.get(Tag.CL_ORD_ID)));
        }
      }
      default -> {
        receivedReports.put(number, message);
        reportCount++;
        reportConsumer.accept(message);
      }
    }
  }

  private void checkRepeat(FixMessage message, long number) {
    FixMessage original = receivedReports.get(number);
    if (!message.isSet(Tag.POSS_DUP_FLAG)) {
      violationConsumer.accept(message + " reuses a sequence number below " + nextExpectedNumber);
    } else if (original != null && !original.getBody().equals(message.getBody())) {
      violationConsumer.accept(message + " is resent instead of " + original);
    } else if (message.getType().equals("4")) {
      nextExpectedNumber = Math.max(nextExpectedNumber, message.getLong(Tag.NEW_SEQ_NO));
    }
  }

  private void resendRequests(long firstNumber, long lastNumber) throws IOException {
    long endNumber = lastNumber == 0 ? nextSentNumber : Math.min(nextSentNumber, lastNumber + 1);
    for (long number = firstNumber; number < endNumber; ) {
      FixMessage request = sentRequests.get(number);
      long nextNumber = number + 1;
      FixMessage repeat;
      if (request == null) {
        Long requestNumber = sentRequests.higherKey(number);
        nextNumber = requestNumber == null ? endNumber : Math.min(endNumber, requestNumber);
        repeat =
            FixMessage.create("4")
                .set(Tag.GAP_FILL_FLAG, "Y")
                .set(Tag.NEW_SEQ_NO, nextNumber)
                .set(Tag.ORIG_SENDING_TIME, FixMessage.formatNow());
      } else {
        repeat = request.copy().set(Tag.ORIG_SENDING_TIME, request.get(Tag.SENDING_TIME));
      }
      writeMessage(addHeader(repeat.set(Tag.POSS_DUP_FLAG, "Y"), number));
      number = nextNumber;
    }
  }

  private void sendResendRequest(long firstNumber, long lastNumber) throws IOException {
    hasResend = true;
    sendMessage(
        FixMessage.create("2").set(Tag.BEGIN_SEQ_NO, firstNumber).set(Tag.END_SEQ_NO, lastNumber));
  }

  private void sendMessage(FixMessage message) throws IOException {
    writeMessage(addHeader(message, nextSentNumber++));
  }

  private FixMessage addHeader(FixMessage message, long number) {
    return message
        .set(Tag.SENDER_COMP_ID, "FIRM" + firm)
        .set(Tag.TARGET_COMP_ID, "NOVARA")
        .set(Tag.MSG_SEQ_NUM, number)
        .set(Tag.SENDING_TIME, FixMessage.formatNow());
  }

  private void writeMessage(FixMessage message) throws IOException {
    if (connection != null) {
      connection.writeMessage(message);
    }
  }
}
