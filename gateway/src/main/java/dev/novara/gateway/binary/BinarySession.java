package dev.novara.gateway.binary;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.client.remote.ByteStream;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.codec.BindDecoder;
import dev.novara.client.remote.codec.HeartbeatDecoder;
import dev.novara.client.remote.codec.OrderQueryDecoder;
import dev.novara.client.remote.codec.RequestDecoder;
import dev.novara.client.remote.codec.UnbindDecoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.InputAge;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A connection that has logged on. It has at most one {@link Binding} at a time. */
final class BinarySession {
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Only a client that sends without reading gets here, because a bind ends earlier. */
  static final int MAX_OUTPUT_BYTES = 2 * Binding.MAX_LIVE_BYTES;

  /** A bind waits this many finality bounds for a sequencer. */
  static final int SEQUENCER_WAIT_BOUND_COUNT = 5;

  /** A session whose reads have at most this many messages on average is quiet. */
  private static final int MAX_QUIET_MESSAGES = 16;

  private static final int MAX_TYPE_OR_FLAGS = 15;

  final int firm;
  final SessionOutput output = new SessionOutput();

  /** When the thread received the oldest unsent notice. */
  long noticeNanos;

  InputAge inputAge = InputAge.UNKNOWN;

  private final ByteStream stream;
  private final MessageReader reader;
  private final long finalityBoundNanos;
  private final RequestDecoder request = new RequestDecoder();
  private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
  private Venue venue;
  private MutableDirectBuffer requestRecords;
  private @Nullable Binding binding;

  /** Closes the last bound session, which reserves the firm for the client's next bind. */
  private @Nullable Runnable reservationCloser;

  /**
   * Whether a later bind has replaced the reservation's session, and the last check before that.
   */
  private boolean isReplaced;

  private long unreplacedNanos;

  private @Nullable CompletableFuture<OpenOrders> orderQuery;
  private @Nullable String closeReason;
  private long disconnectTimeoutNanos;
  private long lastReceiveNanos;
  private long lastLivenessNanos;
  private int unansweredCount;
  private int stagedCount;
  private int meanMessageCount;
  private boolean isHeartbeatDue;
  private boolean isNoticeDue;
  private boolean isNoticeScheduled;
  private boolean isScheduled;
  private boolean isWriteBlocked;

  /** {@code requestRecords} holds a window of requests, and is shared by a thread's sessions. */
  BinarySession(
      int firm,
      ByteStream stream,
      MessageReader reader,
      Venue venue,
      MutableDirectBuffer requestRecords,
      long finalityBoundNanos,
      long nowNanos) {
    this.firm = firm;
    this.stream = stream;
    this.reader = reader;
    this.venue = venue;
    this.requestRecords = requestRecords;
    this.finalityBoundNanos = finalityBoundNanos;
    lastReceiveNanos = nowNanos;
    lastLivenessNanos = nowNanos;
  }

  /** Returns null while the connection is open. */
  @Nullable String getCloseReason() {
    return closeReason;
  }

  boolean isBound() {
    return binding != null && binding.isBound();
  }

  boolean hasUnansweredRequests() {
    return unansweredCount > 0;
  }

  boolean isQuiet() {
    return meanMessageCount <= MAX_QUIET_MESSAGES;
  }

  boolean isWriteBlocked() {
    return isWriteBlocked;
  }

  /**
   * Reads once, so that a flooding client gets no more than its turn. Returns the message count.
   */
  int receiveMessages(long nowNanos) {
    int messageCount = 0;
    try {
      reader.readFrom(stream);
      for (; closeReason == null && reader.hasMessage(); reader.consumeMessage()) {
        handleMessage(nowNanos);
        messageCount++;
      }
    } catch (ProtocolException exception) {
      logOut(true, String.valueOf(exception.getMessage()));
    } catch (IOException exception) {
      close(String.valueOf(exception.getMessage()));
    }
    sendStagedRequests();
    if (messageCount > 0 && closeReason == null) {
      lastReceiveNanos = nowNanos;
      meanMessageCount = (3 * meanMessageCount + messageCount) / 4;
      reportLiveness(nowNanos);
    }
    return messageCount;
  }

  /** Call it while input waits for its turn to be read. That time is not the client's silence. */
  void recordUnreadInput(long nowNanos) {
    if (nowNanos - lastLivenessNanos
        >= disconnectTimeoutNanos / IngressTiming.HEARTBEATS_PER_TIMEOUT) {
      reportLiveness(nowNanos);
    }
  }

  private void reportLiveness(long nowNanos) {
    if (disconnectTimeoutNanos > 0 && closeReason == null) {
      lastLivenessNanos = nowNanos;
      venue.markLive(firm, disconnectTimeoutNanos, inputAge);
    }
  }

  void schedulePoll() {
    if (!isScheduled) {
      isScheduled = true;
      venue.schedulePoll(this);
    }
  }

  void scheduleNotice() {
    isNoticeDue = true;
    if (!isNoticeScheduled) {
      isNoticeScheduled = true;
      venue.scheduleNotice(this);
    }
  }

  /** Schedules a poll, unless other output has taken the notice along. Returns whether it has. */
  boolean sendNotice() {
    isNoticeScheduled = false;
    if (isNoticeDue) {
      schedulePoll();
    }
    return isNoticeDue;
  }

  /** Writes the output. Returns true if it awaits another thread, and so needs another poll. */
  boolean poll(long nowNanos) {
    if (binding != null) {
      binding.poll(nowNanos);
    }
    if (orderQuery != null && orderQuery.isDone()) {
      endOrderQuery(orderQuery);
    }
    // A notice that goes with other output costs no system call, and moves the resume step.
    if (binding != null && !isWriteBlocked) {
      binding.appendFinality();
      isNoticeDue = false;
    }
    if (isHeartbeatDue && output.writer.getByteCount() == 0) {
      output.appendHeartbeat();
    }
    isHeartbeatDue = false;
    writeOutput();
    isScheduled =
        closeReason == null
            && (orderQuery != null || (binding != null && binding.isWaiting() && !isWriteBlocked));
    return isScheduled;
  }

  void onWritable() {
    isWriteBlocked = false;
    schedulePoll();
  }

  void checkIdleTimeout(long nowNanos) {
    if (!isReplaced) {
      unreplacedNanos = nowNanos;
    } else if (nowNanos - unreplacedNanos > IDLE_TIMEOUT_NANOS) {
      // Otherwise each new link would get it, and a restarted sequencer knows no later one.
      endReservation();
    }
    if (nowNanos - lastReceiveNanos > IDLE_TIMEOUT_NANOS) {
      logOut(false, "no message for " + TimeUnit.NANOSECONDS.toSeconds(IDLE_TIMEOUT_NANOS) + " s");
    }
  }

  void recordResponses(int count) {
    unansweredCount -= count;
  }

  void keepReservation(IngressSession session) {
    endReservation();
    reservationCloser = session::close;
  }

  /** Returns whether it has no bind, query or unsent output, and is in no queue of its venue. */
  boolean canMove() {
    return closeReason == null
        && binding == null
        && orderQuery == null
        && !isScheduled
        && !isNoticeScheduled
        && !isWriteBlocked;
  }

  /** Starts a move. {@code executor} runs a task on the thread that the session leaves. */
  void leaveThread(Executor executor) {
    Runnable closer = reservationCloser;
    if (closer != null) {
      reservationCloser = () -> executor.execute(closer);
    }
  }

  /** Ends a move, on the thread of {@code newVenue}. */
  void enterThread(Venue newVenue, MutableDirectBuffer newRequestRecords) {
    venue = newVenue;
    requestRecords = newRequestRecords;
  }

  void unbind(UnboundCause cause, long challenge) {
    endBinding();
    // REPLACED can come from the client's own bind elsewhere, which has no reservation yet.
    if (cause == UnboundCause.FIRM_IN_USE) {
      endReservation();
    }
    isReplaced |= cause == UnboundCause.REPLACED && reservationCloser != null;
    output.appendUnbound(cause, challenge);
    schedulePoll();
  }

  /** Sends {@code reason} if the socket takes it at once, and closes the connection. */
  void logOut(boolean isPermanent, String reason) {
    if (closeReason == null) {
      output.appendLogout(isPermanent, reason);
      writeOutput();
      close(reason);
    }
  }

  /** The reservation ends only with the links, so that the client gets the rebind timeout. */
  void logOutForStop() {
    endBinding();
    reservationCloser = null;
    logOut(false, "the gateway is stopping");
  }

  private void handleMessage(long nowNanos) throws ProtocolException {
    int templateId = reader.getTemplateId();
    if (templateId == RequestDecoder.TEMPLATE_ID) {
      stageRequest(reader.decode(request));
      return;
    }
    sendStagedRequests();
    schedulePoll();
    switch (templateId) {
      case HeartbeatDecoder.TEMPLATE_ID -> receiveHeartbeat();
      case BindDecoder.TEMPLATE_ID -> startBinding(reader.decode(new BindDecoder()), nowNanos);
      case UnbindDecoder.TEMPLATE_ID -> {
        // Otherwise an Unbound is on its way, which serves as the answer.
        if (binding != null) {
          unbind(UnboundCause.REQUESTED, 0);
        }
      }
      case OrderQueryDecoder.TEMPLATE_ID -> startOrderQuery(reader.decode(new OrderQueryDecoder()));
      default -> throw new ProtocolException("unexpected templateId " + templateId);
    }
  }

  private void receiveHeartbeat() throws ProtocolException {
    isHeartbeatDue = true;
    if (binding == null && reader.hasFieldsOf(heartbeat)) {
      long timeoutNanos = reader.decode(heartbeat).disconnectTimeoutNanos();
      if (timeoutNanos < 0) {
        throw new ProtocolException("disconnectTimeoutNanos must not be negative");
      }
      disconnectTimeoutNanos = timeoutNanos;
    }
  }

  private void stageRequest(RequestDecoder message) throws ProtocolException {
    if (message.requestType() > MAX_TYPE_OR_FLAGS
        || message.flags() > MAX_TYPE_OR_FLAGS
        || message.slackNanos() < 0) {
      throw new ProtocolException(
          "requestType and flags must be at most 15, and slackNanos must not be negative");
    }
    if (binding == null) {
      // The client has not yet read the Unbound. The next bind resolves the request.
      return;
    }
    if (!binding.isBound()) {
      throw new ProtocolException("a Request must follow Bound");
    }
    if (++unansweredCount > IngressMessages.MAX_OPEN_REQUESTS) {
      throw new ProtocolException(
          "at most " + IngressMessages.MAX_OPEN_REQUESTS + " requests may be unanswered");
    }
    long header = StepBatch.packHeader(firm, message.requestType(), message.flags());
    int offset = stagedCount++ * IngressMessages.REQUEST_BYTES;
    putWord(offset, 0, IngressMessages.packRequestHeader(header, message.slackNanos()));
    putWord(offset, StepBatch.CLIENT_ORDER_ID_WORD, message.clientOrderId());
    putWord(offset, StepBatch.TARGET_ORDER_ID_WORD, message.targetOrderId());
    putWord(
        offset,
        StepBatch.PRICE_QUANTITY_WORD,
        StepBatch.packPriceQuantity(message.price(), message.quantity()));
  }

  private void putWord(int offset, int wordIndex, long value) {
    requestRecords.putLong(offset + wordIndex * Long.BYTES, value, LITTLE_ENDIAN);
  }

  private void sendStagedRequests() {
    if (stagedCount > 0 && binding != null) {
      binding.sendRequests(requestRecords, stagedCount);
    }
    stagedCount = 0;
  }

  private void startBinding(BindDecoder message, long nowNanos) throws ProtocolException {
    if (binding != null) {
      throw new ProtocolException("a second Bind must follow Unbound");
    }
    if (message.resumeStep() < 0 || message.disconnectTimeoutNanos() < 0) {
      throw new ProtocolException("resumeStep and disconnectTimeoutNanos must not be negative");
    }
    disconnectTimeoutNanos = message.disconnectTimeoutNanos();
    long deadlineNanos = nowNanos + SEQUENCER_WAIT_BOUND_COUNT * finalityBoundNanos;
    binding = new Binding(this, venue, message, deadlineNanos);
  }

  private void endBinding() {
    if (binding != null) {
      binding.close();
    }
    binding = null;
    unansweredCount = 0;
  }

  private void endReservation() {
    if (reservationCloser != null) {
      reservationCloser.run();
    }
    reservationCloser = null;
    isReplaced = false;
  }

  private void startOrderQuery(OrderQueryDecoder message) throws ProtocolException {
    if (orderQuery != null) {
      throw new ProtocolException("a second OrderQuery must follow OrderQueryEnd");
    }
    if (message.afterOrderId() < 0 || message.minStep() < 0) {
      throw new ProtocolException("afterOrderId and minStep must not be negative");
    }
    orderQuery = venue.findOpenOrders(firm, message.afterOrderId(), message.minStep());
  }

  private void endOrderQuery(CompletableFuture<OpenOrders> result) {
    orderQuery = null;
    if (result.isCompletedExceptionally()) {
      logOut(false, "the OrderQuery failed: " + result.exceptionNow().getMessage());
    } else {
      output.appendOrders(result.resultNow());
    }
  }

  private void writeOutput() {
    try {
      if (closeReason == null && !isWriteBlocked) {
        isWriteBlocked = !output.writer.writeTo(stream);
      }
      if (output.writer.getByteCount() > MAX_OUTPUT_BYTES) {
        close("over " + MAX_OUTPUT_BYTES + " bytes of output are unread");
      }
    } catch (IOException exception) {
      close(String.valueOf(exception.getMessage()));
    }
  }

  private void close(String reason) {
    if (closeReason == null) {
      closeReason = reason;
      endBinding();
      endReservation();
      if (orderQuery != null) {
        orderQuery.cancel(false);
        orderQuery = null;
      }
      CloseHelper.quietClose(stream);
      schedulePoll();
    }
  }
}
