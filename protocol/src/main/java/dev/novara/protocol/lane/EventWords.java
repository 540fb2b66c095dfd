package dev.novara.protocol.lane;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.StepBatch;

/**
 * An order event as one firm sees it, in four words. It does not name the counterparty.
 *
 * <pre>
 * word 0  header: bits 0-15 firm, 16-19 kind, 20 side, 32-63 epoch
 * word 1  step
 * word 2  client order id of the firm's order
 * word 3  bits 0-31 price, 32-63 quantity
 * </pre>
 */
public final class EventWords {
  public static final int HEADER = 0;
  public static final int STEP = 1;
  public static final int ORDER_ID = 2;
  public static final int PRICE_QUANTITY = 3;
  public static final int WORD_COUNT = 4;

  /** Begins an epoch in a ring, or continues it after damage. All events after its step follow. */
  public static final int EPOCH_START = 0;

  public static final int MAKER_FILL = 1;
  public static final int TAKER_FILL = 2;
  public static final int CANCEL = 3;

  /** A long order ended: the price holds its traded and the quantity its resting total. */
  public static final int COMPLETE = 4;

  /** Receives the events of {@link #split}. */
  @FunctionalInterface
  public interface Consumer {
    void onEvent(long header, long step, long orderId, long priceQuantity);
  }

  private EventWords() {}

  /** Passes event {@code index} of {@code events} on once per party, the maker first. */
  public static void split(int epoch, EventBatch events, int index, Consumer consumer) {
    int kind = events.getKind(index);
    long step = events.getStep(index);
    int side = events.getMakerSide(index);
    long priceQuantity =
        StepBatch.packPriceQuantity(events.getPrice(index), events.getQuantity(index));
    if (kind != EventBatch.COMPLETE) {
      int makerKind = kind == EventBatch.TRADE ? MAKER_FILL : CANCEL;
      long header = packHeader(epoch, events.getMakerFirm(index), makerKind, side);
      consumer.onEvent(header, step, events.getMakerOrderId(index), priceQuantity);
    }
    if (kind != EventBatch.CANCEL && events.getTakerFirm(index) != EventBatch.NO_FIRM) {
      int firm = events.getTakerFirm(index);
      long header =
          kind == EventBatch.TRADE
              ? packHeader(epoch, firm, TAKER_FILL, side ^ OrderFlags.SELL)
              : packHeader(epoch, firm, COMPLETE, 0);
      consumer.onEvent(header, step, events.getTakerOrderId(index), priceQuantity);
    }
  }

  public static long packHeader(int epoch, int firm, int kind, int side) {
    return (long) epoch << 32 | StepBatch.packHeader(firm, kind, side);
  }

  public static int unpackEpoch(long header) {
    return (int) (header >>> 32);
  }

  public static int unpackFirm(long header) {
    return StepBatch.unpackFirm(header);
  }

  public static int unpackKind(long header) {
    return StepBatch.unpackType(header);
  }

  public static int unpackSide(long header) {
    return StepBatch.unpackFlags(header) & OrderFlags.SELL;
  }
}
