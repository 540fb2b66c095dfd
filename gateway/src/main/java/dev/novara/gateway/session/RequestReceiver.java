package dev.novara.gateway.session;

import static dev.novara.gateway.session.MessageFields.getType;
import static dev.novara.gateway.session.MessageFields.isSet;

import dev.novara.gateway.orders.Command;
import dev.novara.gateway.orders.CommandParser;
import dev.novara.gateway.orders.Instrument;
import dev.novara.gateway.orders.MassStatusRequest;
import dev.novara.gateway.orders.RequestOrigin;
import java.time.Duration;
import java.util.Set;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.Message;
import quickfix.UnsupportedMessageType;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.PossResend;

/** Passes a firm's application messages to the listener, with their age and origin. */
final class RequestReceiver {

  private static final Set<String> REQUEST_TYPES =
      Set.of(
          MsgType.ORDER_SINGLE,
          MsgType.ORDER_CANCEL_REQUEST,
          MsgType.ORDER_CANCEL_REPLACE_REQUEST,
          MsgType.ORDER_MASS_CANCEL_REQUEST);

  private final SessionEngine engine;
  private final GapBuffer gapBuffer;
  private final FirmClock firmClock;
  private final Instrument instrument;
  private final SessionListener listener;
  private int scannedOrderCount;

  RequestReceiver(
      SessionEngine engine,
      GapBuffer gapBuffer,
      FirmClock firmClock,
      Instrument instrument,
      SessionListener listener) {
    this.engine = engine;
    this.gapBuffer = gapBuffer;
    this.firmClock = firmClock;
    this.instrument = instrument;
    this.listener = listener;
  }

  /** Returns the count of orders that requests have examined since the last call. */
  int takeScannedOrderCount() {
    int count = scannedOrderCount;
    scannedOrderCount = 0;
    return count;
  }

  /** Takes a request that QuickFIX/J has verified. */
  void receiveRequest(Message message)
      throws FieldNotFound, UnsupportedMessageType, IncorrectTagValue {
    if (getType(message).equals(MsgType.ORDER_MASS_STATUS_REQUEST)) {
      MassStatusRequest request = MassStatusRequest.parse(message, instrument);
      engine.addCallback(() -> scannedOrderCount += listener.onMassStatusRequest(request));
      return;
    }
    Duration age = firmClock.getAge(message);
    boolean precedesReset = firmClock.precedesReset(message, gapBuffer.isExpectedMessageMissing());
    boolean isAmbiguous = !precedesReset && firmClock.mayPrecedeReset(message);
    if (isAmbiguous) {
      engine.addCallback(listener::onIdReusePossible);
    }
    firmClock.recordRequest(message);
    boolean isPossibleResend =
        precedesReset || isAmbiguous || isSet(message.getHeader(), PossResend.FIELD);
    Command command =
        CommandParser.parse(message, instrument, isPossibleResend, FirmClock.isStale(age));
    RequestOrigin origin =
        precedesReset ? RequestOrigin.SENT_BEFORE_RESET : firmClock.findOrigin(message);
    engine.addCallback(() -> listener.onCommand(command, age, origin));
  }

  /** Takes a message that got a session-level Reject. */
  void reportInvalidRequest(Message message) {
    if (REQUEST_TYPES.contains(getType(message)) && !isSet(message.getHeader(), PossResend.FIELD)) {
      message
          .getOptionalString(ClOrdID.FIELD)
          .ifPresent(clOrdId -> engine.addCallback(() -> listener.onInvalidRequest(clOrdId)));
    }
  }
}
