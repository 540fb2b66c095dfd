package dev.novara.gateway.binary;

import static dev.novara.protocol.ingress.IngressMessages.getWord;

import dev.novara.client.remote.MessageWriter;
import dev.novara.client.remote.codec.BoundEncoder;
import dev.novara.client.remote.codec.EpochEncoder;
import dev.novara.client.remote.codec.EventEncoder;
import dev.novara.client.remote.codec.FinalityEncoder;
import dev.novara.client.remote.codec.Flag;
import dev.novara.client.remote.codec.HeartbeatEncoder;
import dev.novara.client.remote.codec.LogoutEncoder;
import dev.novara.client.remote.codec.OpenOrderEncoder;
import dev.novara.client.remote.codec.OrderQueryEndEncoder;
import dev.novara.client.remote.codec.ResponseEncoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.client.remote.codec.UnboundEncoder;
import dev.novara.gateway.log.Replay;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.lane.EventWords;
import org.agrona.DirectBuffer;

/** Encodes a gateway's messages into one queue. */
final class SessionOutput {
  /** Keeps the answer to one query within 100 KiB. */
  static final int MAX_ORDERS_PER_PAGE = 4096;

  final MessageWriter writer = new MessageWriter();

  private final ResponseEncoder response = new ResponseEncoder();
  private final EventEncoder event = new EventEncoder();
  private final FinalityEncoder finality = new FinalityEncoder();
  private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();

  /** Takes the records of {@link IngressMessages}. */
  void appendResponses(DirectBuffer buffer, int offset, int count) {
    for (int index = 0; index < count; index++) {
      int position = offset + index * IngressMessages.RESPONSE_BYTES;
      long result = getWord(buffer, position, 0);
      writer
          .append(response)
          .step(IngressMessages.unpackStep(result))
          .detail(getWord(buffer, position, 1))
          .resultCode((short) IngressMessages.unpackResultCode(result));
    }
  }

  /** Appends the events after {@code skippedStep}, and returns the last step that it has passed. */
  long appendEventsAfter(long skippedStep, DirectBuffer buffer, int offset, int count) {
    long lastStep = skippedStep;
    for (int index = 0; index < count; index++) {
      int position = offset + index * IngressMessages.EVENT_BYTES;
      long step = getWord(buffer, position, EventWords.STEP);
      if (step > skippedStep) {
        lastStep = step;
        Replay.encodeEvent(
            writer.append(event),
            getWord(buffer, position, EventWords.HEADER),
            step,
            getWord(buffer, position, EventWords.ORDER_ID),
            getWord(buffer, position, EventWords.PRICE_QUANTITY));
      }
    }
    return lastStep;
  }

  void appendFinality(long step) {
    writer.append(finality).step(step);
  }

  void appendHeartbeat() {
    writer.append(heartbeat).disconnectTimeoutNanos(0);
  }

  void appendEpoch(int index, EpochHistory.Entry entry) {
    writer
        .append(new EpochEncoder())
        .firstStep(entry.firstStep())
        .historyIndex(index)
        .epoch(entry.epoch())
        .randomId(entry.id());
  }

  void appendBound(int epoch, long fenceStep) {
    writer.append(new BoundEncoder()).fenceStep(fenceStep).epoch(epoch);
  }

  void appendUnbound(UnboundCause cause, long challenge) {
    writer.append(new UnboundEncoder()).challenge(challenge).cause(cause);
  }

  void appendLogout(boolean isPermanent, String reason) {
    writer
        .append(new LogoutEncoder())
        .isPermanent(isPermanent ? Flag.TRUE : Flag.FALSE)
        .reason(reason.substring(0, Math.min(reason.length(), LogoutEncoder.reasonLength())));
  }

  void appendOrders(OpenOrders page) {
    int count = Math.min(page.orders().size(), MAX_ORDERS_PER_PAGE);
    var encoder = new OpenOrderEncoder();
    for (OpenOrders.Order order : page.orders().subList(0, count)) {
      writer
          .append(encoder)
          .clientOrderId(order.clientOrderId())
          .price(order.price())
          .quantity(order.quantity())
          .side((short) order.side());
    }
    writer
        .append(new OrderQueryEndEncoder())
        .step(page.step())
        .lastOrderId(page.lastOrderId())
        .hasMore(page.hasMore() || count < page.orders().size() ? Flag.TRUE : Flag.FALSE);
  }
}
