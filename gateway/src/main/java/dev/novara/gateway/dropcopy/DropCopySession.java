package dev.novara.gateway.dropcopy;

import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.log.FeedOutageDetector;
import dev.novara.gateway.log.FinalLog;
import dev.novara.gateway.orders.TickSizes;
import dev.novara.gateway.session.HeartbeatTimer;
import dev.novara.gateway.session.MessageFields;
import dev.novara.gateway.session.Tags;
import dev.novara.gateway.transport.Connection;
import dev.novara.gateway.transport.Logon;
import dev.novara.protocol.feed.TickSizeHistory;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.field.*;

/**
 * One drop copy connection. It stores nothing and binds nothing, so it never affects the firm's
 * trading: its sequence numbers start at 1, and the firm names the step from which it continues.
 * One thread uses it.
 */
public final class DropCopySession implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(DropCopySession.class.getName());
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long CACHE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_ECHOED_LENGTH = 128;

  private final Logon logon;
  private final Connection connection;
  private final FinalLog log;
  private final TickSizeSource tickSizeSource;
  private final NanoClock clock;
  private final long startNanos;
  private final HeartbeatTimer timer;
  private final EpochMicroClock utcClock;
  private final CompletableFuture<Long> finalStepQuery;
  private final FeedOutageDetector outageDetector = new FeedOutageDetector();
  private int nextNumber = 1;
  private long firstStep;

  /** It starts once the Logon is valid, and again after each change of the tick size. */
  private @Nullable CompletableFuture<TickSizeHistory> historyQuery;

  /** It follows the first {@link #historyQuery}. */
  private @Nullable CompletableFuture<TickSizes> tickSizeQuery;

  /** It is null until the Logon is answered. */
  private @Nullable TradeReports reports;

  /** It closes {@code log}, which has the firm's lane. */
  public DropCopySession(
      Logon logon,
      Connection connection,
      FinalLog log,
      TickSizeSource tickSizeSource,
      NanoClock clock,
      EpochMicroClock utcClock) {
    this.logon = logon;
    this.connection = connection;
    this.log = log;
    this.utcClock = utcClock;
    this.tickSizeSource = tickSizeSource;
    this.clock = clock;
    startNanos = clock.nanoTime();
    timer = new HeartbeatTimer(clock);
    finalStepQuery = log.findFinalStep();
  }

  public boolean isEnded() {
    return !connection.isOpen();
  }

  /** The firm's messages wait until then. */
  public boolean isLoggedOn() {
    return reports != null;
  }

  /** Waits briefly for trades, and sends what is due. Returns false if it could not wait. */
  public boolean poll() {
    boolean canWait = isLoggedOn() && !connection.isCongested() && historyQuery == null;
    try {
      if (reports != null) {
        sendReports(reports);
        checkTimers();
      } else if (tickSizeQuery != null) {
        continueLogon(tickSizeQuery);
      } else if (historyQuery != null) {
        queryStoredSizes(historyQuery);
      } else if (finalStepQuery.isDone()) {
        checkLogon();
      }
    } catch (FeedException | HistoryDivergedException exception) {
      logOut(String.valueOf(exception.getMessage()));
    }
    connection.prepareFlush().run();
    return canWait;
  }

  /** See {@link HeartbeatTimer#excludePause}. */
  void excludePause(long pauseNanos) {
    timer.excludePause(pauseNanos);
  }

  /** Incoming sequence numbers are not checked, because no message changes anything. */
  public void receiveMessage(Message message) {
    timer.recordReceipt();
    connection.countProcessedInput();
    switch (MessageFields.getType(message)) {
      case MsgType.HEARTBEAT,
          MsgType.SEQUENCE_RESET,
          MsgType.REJECT,
          MsgType.BUSINESS_MESSAGE_REJECT -> {}
      case MsgType.TEST_REQUEST -> {
        Message heartbeat = createMessage(MsgType.HEARTBEAT);
        message
            .getOptionalString(TestReqID.FIELD)
            .filter(id -> !id.isEmpty() && id.length() <= MAX_ECHOED_LENGTH)
            .ifPresent(id -> heartbeat.setString(TestReqID.FIELD, id));
        sendMessage(heartbeat);
      }
      case MsgType.LOGOUT -> logOut("");
      case MsgType.RESEND_REQUEST, MsgType.LOGON ->
          logOut(
              "a drop copy resends nothing: log on again, with the first missing step in tag "
                  + Tags.FIRST_STEP);
      default -> logOut("a drop copy is read-only");
    }
  }

  /** Sends a Logout, and ends the connection. */
  public void logOut(String reason) {
    Message logout = createMessage(MsgType.LOGOUT);
    if (!reason.isEmpty()) {
      logout.setString(Text.FIELD, reason.replaceAll("\\P{Print}", " "));
      LOGGER.log(Level.WARNING, "ending a drop copy of firm " + logon.firm() + ": " + reason);
    }
    sendMessage(logout);
    connection.disconnect();
  }

  @Override
  public void close() {
    finalStepQuery.cancel(false);
    if (historyQuery != null) {
      historyQuery.cancel(false);
    }
    if (tickSizeQuery != null) {
      tickSizeQuery.cancel(false);
    }
    log.close();
    connection.disconnect();
    connection.prepareFlush().run();
  }

  private void checkLogon() {
    Message request = logon.message();
    int intervalSeconds = MessageFields.parseNumber(request, HeartBtInt.FIELD);
    long requestedStep = parseFirstStep(request);
    if (finalStepQuery.isCompletedExceptionally()) {
      logOut("the replicas do not answer");
    } else if (!MessageFields.isSet(request, ResetSeqNumFlag.FIELD)) {
      logOut("the Logon of a drop copy must have ResetSeqNumFlag(141)=Y");
    } else if (intervalSeconds < 1 || intervalSeconds > HeartbeatTimer.MAX_INTERVAL_SECONDS) {
      logOut("HeartBtInt(108) must be from 1 to " + HeartbeatTimer.MAX_INTERVAL_SECONDS);
    } else if (requestedStep < 0 || requestedStep > finalStepQuery.resultNow() + 1) {
      logOut(
          "tag %d must be from 0 to %d".formatted(Tags.FIRST_STEP, finalStepQuery.resultNow() + 1));
    } else {
      long finalStep = finalStepQuery.resultNow();
      firstStep = requestedStep == 0 ? finalStep + 1 : requestedStep;
      historyQuery = log.findTickSizeHistory(logon.firm(), finalStep);
      queryStoredSizes(historyQuery);
    }
  }

  /** The cache has the sizes of the FIX orders that precede the first logged size. */
  private void queryStoredSizes(CompletableFuture<TickSizeHistory> query) {
    TickSizeHistory history = findHistory(query);
    if (history != null) {
      long minStep = history.hasAllSizesFrom(firstStep) ? -1 : finalStepQuery.resultNow();
      tickSizeQuery = tickSizeSource.findTickSizes(logon.firm(), minStep);
    }
  }

  /** Returns null while {@code query} runs, and after its failure, which ends the session. */
  private @Nullable TickSizeHistory findHistory(CompletableFuture<TickSizeHistory> query) {
    if (query.isCompletedExceptionally()) {
      logOut("the replicas do not answer");
    }
    return query.state() == Future.State.SUCCESS ? query.resultNow() : null;
  }

  /** Returns whether {@code source} has the tick sizes of all steps that it has read. */
  private boolean tryUpdateHistory(TradeReports source) {
    if (historyQuery == null && source.getMissingHistoryStep() != 0) {
      historyQuery = log.findTickSizeHistory(logon.firm(), source.getMissingHistoryStep());
    }
    TickSizeHistory history = historyQuery == null ? null : findHistory(historyQuery);
    if (history != null) {
      source.setHistory(history);
      historyQuery = null;
    }
    return historyQuery == null && source.getMissingHistoryStep() == 0;
  }

  private void continueLogon(CompletableFuture<TickSizes> query) {
    if (query.isCompletedExceptionally()) {
      logOut(String.valueOf(query.exceptionNow().getMessage()));
    } else if (query.isDone()) {
      startSession(query.resultNow());
    } else if (clock.nanoTime() - startNanos >= CACHE_TIMEOUT_NANOS) {
      logOut("the gateway's cache, which has the tick sizes of earlier orders, is behind the log");
    }
  }

  private void startSession(TickSizes tickSizes) {
    int intervalSeconds = MessageFields.parseNumber(logon.message(), HeartBtInt.FIELD);
    reports = new TradeReports(logon.firm(), tickSizes);
    timer.start(intervalSeconds);
    log.subscribe(firstStep, reports);
    Message reply = createMessage(MsgType.LOGON);
    reply.setInt(EncryptMethod.FIELD, EncryptMethod.NONE_OTHER);
    reply.setInt(HeartBtInt.FIELD, intervalSeconds);
    reply.setBoolean(ResetSeqNumFlag.FIELD, true);
    if (logon.message().isSetField(Tags.FIRST_STEP)) {
      reply.setString(Tags.FIRST_STEP, Long.toString(firstStep));
    }
    sendMessage(reply);
  }

  /** The trades of a firm that does not read stay on the replicas. */
  private void sendReports(TradeReports source) {
    boolean hasPolled = false;
    while (!connection.isCongested() && tryUpdateHistory(source)) {
      Message report = source.pollReport();
      if (report != null) {
        sendMessage(report);
      } else if (hasPolled) {
        return;
      } else {
        hasPolled = true;
        log.poll(connection.needsFlush() ? 0 : WAIT_NANOS);
      }
    }
  }

  private void checkTimers() {
    String feedFailure = log.findFailure();
    if (outageDetector.checkOutage(feedFailure != null, 0, clock.nanoTime())) {
      // Heartbeats would claim that the firm has no trades. The cause names the venue's hosts.
      LOGGER.log(Level.WARNING, "no replica serves a drop copy: " + feedFailure);
      logOut("the gateway gets no trades from the replicas");
    } else if (timer.isTimedOut()) {
      logOut("Timed out waiting for heartbeat");
    } else if (timer.isTestRequestDue()) {
      timer.recordTestRequest();
      Message request = createMessage(MsgType.TEST_REQUEST);
      request.setInt(TestReqID.FIELD, nextNumber);
      sendMessage(request);
    } else if (timer.isHeartbeatDue()) {
      sendMessage(createMessage(MsgType.HEARTBEAT));
    }
  }

  private void sendMessage(Message message) {
    if (connection.isDisconnected()) {
      return;
    }
    Instant now = Instant.EPOCH.plus(utcClock.microTime(), ChronoUnit.MICROS);
    Message.Header header = message.getHeader();
    header.setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
    header.setString(SenderCompID.FIELD, Logon.DROP_COPY_COMP_ID);
    header.setString(TargetCompID.FIELD, Logon.FIRM_COMP_ID_PREFIX + logon.firm());
    header.setInt(MsgSeqNum.FIELD, nextNumber++);
    header.setUtcTimeStamp(SendingTime.FIELD, LocalDateTime.ofInstant(now, ZoneOffset.UTC), true);
    timer.recordSend();
    connection.send(message.toString());
    if (nextNumber == Integer.MAX_VALUE - 1) {
      logOut("the sequence numbers are exhausted");
    }
  }

  private static Message createMessage(String type) {
    var message = new Message();
    message.getHeader().setString(MsgType.FIELD, type);
    return message;
  }

  /** Returns 0 without the tag, and -1 for a value that is no number. */
  private static long parseFirstStep(Message logon) {
    try {
      return logon.getOptionalString(Tags.FIRST_STEP).map(Long::parseLong).orElse(0L);
    } catch (NumberFormatException _) {
      return -1;
    }
  }
}
