package dev.novara.replica.feed;

import static dev.novara.protocol.feed.FeedRecord.DETAIL_WORD;
import static dev.novara.protocol.feed.FeedRecord.HEADER_WORD;
import static dev.novara.protocol.feed.FeedRecord.HIDDEN_FIRM;
import static dev.novara.protocol.feed.FeedRecord.ORDER_ID_WORD;
import static dev.novara.protocol.feed.FeedRecord.OTHER_ORDER_ID_WORD;
import static dev.novara.protocol.feed.FeedRecord.PRICE_QUANTITY_WORD;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.feed.RecordChunks;
import java.util.stream.IntStream;
import org.agrona.MutableDirectBuffer;

/** Filters records for one client, and reduces those of other firms to their effect on the book. */
final class RecordRedactor {
  private final FirmAccess access;
  private final boolean isOwnOnly;
  private final boolean includesPublicSteps;
  private final boolean includesRejections;
  private final boolean includesChunks;
  private final MutableDirectBuffer buffer;
  private final FeedStep step = new FeedStep();

  RecordRedactor(FirmAccess access, FeedFilter filter, MutableDirectBuffer buffer) {
    this.access = access;
    this.buffer = buffer;
    isOwnOnly = filter != FeedFilter.ALL;
    includesChunks = filter == FeedFilter.GATEWAY;
    includesPublicSteps =
        includesChunks || filter == FeedFilter.ALL || filter == FeedFilter.OWN_LANE_AND_VENUE;
    includesRejections = filter == FeedFilter.OWN_LANE_AND_REJECTIONS;
  }

  /** Returns whether {@link #listTopics} covers every record that the client may see. */
  boolean isSelective() {
    return isOwnOnly && !access.isOperator();
  }

  /** Returns the topics of {@link RecordDispatcher} that can hold a record for the client. */
  int[] listTopics() {
    IntStream firms = IntStream.range(0, Limits.MAX_FIRMS).filter(access::ownsFirm);
    IntStream rejections =
        IntStream.range(0, Limits.MAX_LANES)
            .filter(lane -> includesRejections && access.isLane(lane))
            .map(RecordDispatcher::getRejectionTopic);
    IntStream venue =
        includesPublicSteps
            ? IntStream.of(RecordDispatcher.CONTROL_TOPIC, RecordDispatcher.VENUE_EVENT_TOPIC)
            : IntStream.of(RecordDispatcher.CONTROL_TOPIC);
    return IntStream.concat(IntStream.concat(firms, rejections), venue).toArray();
  }

  /** Writes the record at {@code offset} if the client may see it, and returns the byte count. */
  int copyRecord(FeedRecordRing ring, long position, int offset) {
    long header = ring.getWord(position, HEADER_WORD);
    boolean isVisible =
        switch (FeedRecord.unpackKind(header)) {
          case FeedRecord.KIND_STEP -> copyStep(ring, position, header, offset);
          case RecordChunks.KIND -> copyChunk(ring, position, header, offset);
          default -> copyEvent(ring, position, header, offset);
        };
    return isVisible ? FeedRecord.BYTES : 0;
  }

  private boolean copyChunk(FeedRecordRing ring, long position, long header, int offset) {
    boolean isVisible = includesChunks && access.ownsFirm(StepBatch.unpackFirm(header));
    if (isVisible) {
      copyWords(ring, position, offset);
    }
    return isVisible;
  }

  private boolean copyStep(FeedRecordRing ring, long position, long header, int offset) {
    int price = (int) ring.getWord(position, PRICE_QUANTITY_WORD);
    boolean isRejection = StepBatch.unpackType(header) == OrderType.MALFORMED;
    boolean showsTag =
        isRejection
            && includesRejections
            && access.ownsRejection(ring.getWord(position, ORDER_ID_WORD));
    boolean isShownInFull =
        showsTag
            || access.ownsStep(header, price)
            || (includesPublicSteps && FirmAccess.isPublicStep(header, price));
    if (isOwnOnly && !isShownInFull) {
      return false;
    }
    copyWords(ring, position, offset);
    if (!isShownInFull) {
      hideRequest(offset);
    } else if (isRejection && !showsTag) {
      putWord(offset, ORDER_ID_WORD, 0);
    }
    return true;
  }

  /** Leaves the plain limit, cancel or replace that rests and removes the same, or else nothing. */
  private void hideRequest(int offset) {
    step.wrap(buffer, offset);
    int restingQuantity = step.getRestingQuantity();
    int removedQuantity = step.getRemovedQuantity();
    long header = HIDDEN_FIRM;
    long priceQuantity = 0;
    if (restingQuantity > 0) {
      long requestHeader =
          removedQuantity > 0
              ? StepBatch.packHeader(HIDDEN_FIRM, OrderType.REPLACE, 0)
              : StepBatch.packHeader(HIDDEN_FIRM, OrderType.LIMIT, step.getSide());
      header = FeedRecord.packStepHeader(requestHeader, ResultCode.RESTING);
      priceQuantity = StepBatch.packPriceQuantity(step.getPrice(), restingQuantity);
    } else if (removedQuantity > 0) {
      header =
          FeedRecord.packStepHeader(
              StepBatch.packHeader(HIDDEN_FIRM, OrderType.CANCEL, 0), ResultCode.ACCEPTED);
    }
    putWord(offset, HEADER_WORD, header);
    putWord(offset, ORDER_ID_WORD, 0);
    putWord(offset, OTHER_ORDER_ID_WORD, 0);
    putWord(offset, PRICE_QUANTITY_WORD, priceQuantity);
    putWord(offset, DETAIL_WORD, (long) removedQuantity << 32);
  }

  private boolean copyEvent(FeedRecordRing ring, long position, long header, int offset) {
    boolean isCompletion = FeedRecord.unpackKind(header) == EventBatch.COMPLETE;
    int takerFirm = StepBatch.unpackFirm(header);
    // The completion of a close is shown with its step, which is public.
    boolean ownsTaker =
        takerFirm == EventBatch.NO_FIRM
            ? includesPublicSteps || access.isOperator()
            : access.ownsFirm(takerFirm);
    boolean ownsMaker =
        isCompletion ? ownsTaker : access.ownsFirm(FeedRecord.unpackMakerFirm(header));
    // A completion is the last record of its step, so omitting it leaves no gap in the indexes.
    boolean hasNoEffect = isCompletion && ring.getWord(position, PRICE_QUANTITY_WORD) >>> 32 == 0;
    if (!ownsTaker && !ownsMaker && (isOwnOnly || hasNoEffect)) {
      return false;
    }
    copyWords(ring, position, offset);
    if (!ownsTaker) {
      header |= HIDDEN_FIRM;
      putWord(offset, ORDER_ID_WORD, 0);
    }
    if (!ownsMaker) {
      header |= (long) HIDDEN_FIRM << 16;
      putWord(offset, OTHER_ORDER_ID_WORD, 0);
    }
    putWord(offset, HEADER_WORD, header);
    return true;
  }

  private void copyWords(FeedRecordRing ring, long position, int offset) {
    ring.copyRecord(position, buffer, offset);
  }

  private void putWord(int offset, int wordIndex, long value) {
    buffer.putLong(offset + wordIndex * Long.BYTES, value, LITTLE_ENDIAN);
  }
}
