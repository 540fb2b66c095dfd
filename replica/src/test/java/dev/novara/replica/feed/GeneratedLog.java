package dev.novara.replica.feed;

import dev.novara.book.OrderBook;
import dev.novara.protocol.ControlKind;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.feed.FeedRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A random chain of blocks, and the records that the operator must receive for it. */
final class GeneratedLog implements AutoCloseable {
  static final VenueSettings VENUE = new VenueSettings(3, 7, 70_000);
  static final int MAX_BLOCK_STEPS = 100;

  final List<byte[]> blocks = new ArrayList<>();
  final List<Long> blockLastSteps = new ArrayList<>();
  final List<Row> rows = new ArrayList<>();
  final OrderBook book = new OrderBook(VENUE);

  private final Random random;
  private final BlockEncoder encoder = new BlockEncoder(MAX_BLOCK_STEPS);
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BlockHeader.MAX_BLOCK_BYTES]);
  private final StepBatch steps = new StepBatch(MAX_BLOCK_STEPS);
  private final long[] lastIds = new long[VENUE.firmCount()];
  private final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
  private int recordBytes;
  private int epoch;

  /** A record as a client sees it. */
  sealed interface Row {
    long step();
  }

  record StepRow(
      long step,
      int epoch,
      int firm,
      int type,
      int flags,
      long orderId,
      long targetId,
      int price,
      int quantity,
      int resultCode,
      long detail,
      int removedPrice)
      implements Row {}

  record EventRow(
      long step,
      int epoch,
      int kind,
      int takerFirm,
      long takerId,
      int makerFirm,
      long makerId,
      int makerSide,
      int price,
      int quantity)
      implements Row {}

  record GatewayRow(long step, int firm, String hexBytes) implements Row {}

  GeneratedLog(long seed) {
    random = new Random(seed);
    startEpoch();
  }

  /** Three steps share each time, as those of one round do. */
  static long getTimeMicros(long step) {
    return 1_800_000_000_000_000L + step / 3 * 7;
  }

  long getLastStep() {
    return book.getLastStep();
  }

  void startEpoch() {
    epoch += 2;
    addBlock(encoder.encodeEpochStart(epoch, VENUE, buffer, 0));
  }

  void startIncarnation() {
    epoch = Incarnations.getInitialPromise(Incarnations.getGeneration(epoch) + 1);
    startEpoch();
  }

  void addRandomBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      for (int count = random.nextInt(MAX_BLOCK_STEPS); count > 0; count--) {
        addRandomStep();
      }
      sealBlock();
    }
  }

  /** Adds a gateway record to the next block, which must then get a step. */
  void addGatewayRecord(int firm, int length) {
    byte[] record = new byte[length];
    random.nextBytes(record);
    records.putInt(recordBytes, GatewayRecords.packHeader(firm, length));
    records.putBytes(recordBytes + GatewayRecords.HEADER_BYTES, record);
    recordBytes += GatewayRecords.HEADER_BYTES + length;
    rows.add(new GatewayRow(getLastStep() + 1, firm, HexFormat.of().formatHex(record)));
  }

  void addRestingOrders(int firm, int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      addStep(firm, OrderType.LIMIT, 1, ++lastIds[firm], 500, 1, 0);
    }
    sealBlock();
  }

  /** Adds a control step in a block of its own, and returns its step number. */
  long addControlStep(ControlKind kind, int firm, int operand) {
    addStep(firm, OrderType.CONTROL, 0, 0, kind.getCode(), operand, 0);
    sealBlock();
    return getLastStep();
  }

  /** Adds {@code makerCount} orders of firm 1, then one order of firm 0 that trades with all. */
  void addSweep(int makerCount) {
    addRestingOrders(1, makerCount);
    addStep(0, OrderType.IOC, 0, ++lastIds[0], 500, Integer.MAX_VALUE, 0);
    sealBlock();
  }

  /** Returns the rows from {@code fromStep} on that {@code lane} may see. */
  List<Row> getLaneRows(int lane, long fromStep, boolean isOwnOnly) {
    return getVisibleRows(firm -> firm % 3 == lane, fromStep, isOwnOnly);
  }

  List<Row> getVisibleRows(IntPredicate isOwnFirm, long fromStep, boolean isOwnOnly) {
    List<Row> visible = new ArrayList<>();
    for (Row row : getRows(fromStep)) {
      if (row instanceof StepRow step) {
        if (isOwnFirm.test(step.firm) && step.type != OrderType.MALFORMED) {
          visible.add(step);
        } else if (!isOwnOnly) {
          visible.add(reduceToEffect(step));
        }
      } else if (row instanceof EventRow event) {
        boolean isTaker = isOwnFirm.test(event.takerFirm);
        boolean isMaker =
            event.kind == EventBatch.COMPLETE ? isTaker : isOwnFirm.test(event.makerFirm);
        if (isTaker || isMaker || (!isOwnOnly && event.quantity > 0)) {
          visible.add(
              new EventRow(
                  event.step,
                  event.epoch,
                  event.kind,
                  isTaker ? event.takerFirm : FeedRecord.HIDDEN_FIRM,
                  isTaker ? event.takerId : 0,
                  isMaker ? event.makerFirm : FeedRecord.HIDDEN_FIRM,
                  isMaker ? event.makerId : 0,
                  event.makerSide,
                  event.price,
                  event.quantity));
        }
      }
    }
    return visible;
  }

  List<Row> getRows(long fromStep) {
    return rows.stream().filter(row -> row.step() >= fromStep).toList();
  }

  @Override
  public void close() {
    book.close();
  }

  private static StepRow reduceToEffect(StepRow step) {
    boolean isResting = step.resultCode == ResultCode.RESTING;
    boolean hasRemoved = step.removedPrice != 0;
    int restingType = hasRemoved ? OrderType.REPLACE : OrderType.LIMIT;
    return new StepRow(
        step.step,
        step.epoch,
        FeedRecord.HIDDEN_FIRM,
        isResting ? restingType : hasRemoved ? OrderType.CANCEL : 0,
        isResting && !hasRemoved ? step.flags & 1 : 0,
        0,
        0,
        isResting ? step.price : 0,
        isResting ? step.quantity - (int) step.detail : 0,
        isResting ? ResultCode.RESTING : hasRemoved ? ResultCode.ACCEPTED : 0,
        hasRemoved ? step.detail >>> 32 << 32 : 0,
        step.removedPrice);
  }

  private void addRandomStep() {
    int firm = random.nextInt(VENUE.firmCount());
    long id = random.nextInt(50) == 0 ? Math.max(1, lastIds[firm]) : ++lastIds[firm];
    long targetId = Math.max(1, id - random.nextInt(10));
    int flags = random.nextInt(4);
    int price = 95 + random.nextInt(10) + 4 * (flags & 1);
    int quantity = 1 + random.nextInt(20);
    int choice = random.nextInt(100);
    if (choice < 60) {
      addStep(firm, OrderType.LIMIT, flags, id, price, quantity, 0);
    } else if (choice < 68) {
      addStep(firm, OrderType.REPLACE, flags & 2, id, price, quantity, targetId);
    } else if (choice < 71) {
      addStep(firm, OrderType.REDUCE, 0, id, 0, quantity, targetId);
    } else if (choice < 74) {
      addStep(
          firm, choice == 71 ? OrderType.FOK : OrderType.POST_ONLY, flags, id, price, quantity, 0);
    } else if (choice < 90) {
      addStep(firm, OrderType.CANCEL, 0, id, 0, 0, targetId);
    } else if (choice < 97) {
      addStep(firm, OrderType.IOC, flags, id, price, 10 * quantity, 0);
    } else if (choice < 98) {
      addStep(firm, OrderType.MASS_CANCEL, 0, id, 0, 0, 0);
    } else {
      addStep(0, OrderType.MALFORMED, 0, 0, 0, ResultCode.INVALID_FIRM, 0);
    }
  }

  void addStep(int firm, int type, int flags, long id, int price, int quantity, long targetId) {
    if (steps.getCount() == MAX_BLOCK_STEPS) {
      sealBlock();
    }
    steps.add(firm, type, flags, id, price, quantity, targetId);
    steps.getWords()[(steps.getCount() - 1) * StepBatch.WORDS_PER_STEP] |=
        (getLastStep() + 1) << StepBatch.TIMESTAMP_SHIFT;
    int code =
        book.apply(
            StepBatch.packHeader(firm, type, flags),
            id,
            targetId,
            StepBatch.packPriceQuantity(price, quantity));
    int removedPrice =
        !ResultCode.isRejection(code) && book.getResultDetail() >>> 32 != 0
            ? book.getRemovedPrice()
            : 0;
    rows.add(
        new StepRow(
            book.getLastStep(),
            epoch,
            firm,
            type,
            flags,
            id,
            targetId,
            price,
            quantity,
            code,
            book.getResultDetail(),
            removedPrice));
    book.commit();
    addEventRows();
    while (book.isPending()) {
      book.resume();
      addEventRows();
    }
  }

  private void addEventRows() {
    EventBatch events = book.getEvents();
    for (int index = 0; index < events.getCount(); index++) {
      rows.add(
          new EventRow(
              events.getStep(index),
              epoch,
              events.getKind(index),
              events.getTakerFirm(index),
              events.getTakerOrderId(index),
              events.getMakerFirm(index),
              events.getMakerOrderId(index),
              events.getMakerSide(index),
              events.getPrice(index),
              events.getQuantity(index)));
    }
    events.setCount(0);
  }

  void sealBlock() {
    addBlock(
        encoder.encodeSteps(
            steps,
            0,
            steps.getCount(),
            GeneratedLog::getTimeMicros,
            records,
            recordBytes,
            buffer,
            0));
    recordBytes = 0;
    steps.setCount(0);
  }

  private void addBlock(int length) {
    blocks.add(Arrays.copyOf(buffer.byteArray(), length));
    blockLastSteps.add(book.getLastStep());
  }
}
