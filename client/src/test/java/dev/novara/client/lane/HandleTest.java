package dev.novara.client.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.RequestChannel;
import dev.novara.protocol.lane.SharedMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandleTest {
  private static final int LANE_COUNT = 2;
  private static final VenueSettings VENUE = new VenueSettings(LANE_COUNT, LANE_COUNT, 5000);

  private final OrderBook book = new OrderBook(VENUE);
  private final LaneFixture lanes =
      new LaneFixture(
          SharedMemory.DIRECT, new LaneSettings(VENUE, 1, LaneFixture.BOUND_NANOS, 10_000_000));
  private final LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, book, 4096);
  private final List<LaneFixture.Client> clients =
      List.of(lanes.new Client(0, -1), lanes.new Client(1, -1));

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void libraryHidesTheHandleAndSendsItWithTheCancel() {
    sequencer.engine.activate(1);
    stageRequest(0, OrderType.LIMIT, 1, 0, 100);
    assertThat(runRound(0).detail()).isZero();

    long slot = stageRequest(0, OrderType.CANCEL, 2, 1, 0);

    assertThat((int) SharedMemory.DIRECT.getLong(slot + LaneLayout.HANDLE_OFFSET)).isPositive();
    assertThat(runRound(0).detail()).isEqualTo(7L << 32);
  }

  /** The two firms use the same ids, so a foreign handle often names an order with the right id. */
  @Test
  void staleForeignAndRandomHandlesGiveTheResultOfTheId() {
    sequencer.engine.activate(1);
    var random = new SplittableRandom(1);
    List<Long> seenHandles = new ArrayList<>(List.of(0L));
    int[] types = {
      OrderType.LIMIT, OrderType.LIMIT, OrderType.CANCEL, OrderType.REPLACE, OrderType.REDUCE
    };
    int removalCount = 0;
    try (var reference = new OrderBook(VENUE)) {
      for (int index = 0; index < 20_000; index++) {
        int firm = index % LANE_COUNT;
        long id = 1L + index / LANE_COUNT;
        int type = types[random.nextInt(types.length)];
        long targetId = type == OrderType.LIMIT ? 0 : Math.max(1, id - 1 - random.nextInt(6));
        int price = 100 + random.nextInt(3);
        long slot = stageRequest(firm, type, id, targetId, price);
        long ownHandle = (int) SharedMemory.DIRECT.getLong(slot + LaneLayout.HANDLE_OFFSET);
        long recentHandle =
            seenHandles.get(Math.max(0, seenHandles.size() - 1 - random.nextInt(8)));
        long[] handles = {
          ownHandle, recentHandle, ownHandle + random.nextInt(-64, 64), random.nextLong()
        };
        UnsafeApi.putInt(
            slot + LaneLayout.HANDLE_OFFSET, (int) handles[random.nextInt(handles.length)]);
        if (ownHandle != 0) {
          seenHandles.add(ownHandle);
        }

        Answer answer = runRound(firm);

        int expectedCode =
            reference.apply(
                StepBatch.packHeader(firm, type, 0),
                id,
                targetId,
                StepBatch.packPriceQuantity(price, 7));
        assertThat(answer.code()).isEqualTo(expectedCode);
        assertThat(answer.detail()).isEqualTo(reference.getResultDetail());
        removalCount += targetId != 0 && expectedCode != ResultCode.UNKNOWN_ORDER ? 1 : 0;
        reference.commit();
      }
      assertThat(book.computeStateHash()).isEqualTo(reference.computeStateHash());
    }
    assertThat(removalCount).isGreaterThan(2000);
  }

  private long stageRequest(int firm, int type, long id, long targetId, int price) {
    lanes.clock.advance(200);
    RequestChannel channel = clients.get(firm).channel;
    long sequence =
        channel.stage(
            lanes.clock.nanoTime(),
            StepBatch.packHeader(firm, type, 0),
            id,
            targetId,
            StepBatch.packPriceQuantity(price, 7),
            0);
    return channel.getSlotAddress(sequence);
  }

  private Answer runRound(int firm) {
    clients.get(firm).channel.publish();
    sequencer.engine.doWork();
    sequencer.drainOrderIds();
    return clients.get(firm).poll().removeLast();
  }
}
