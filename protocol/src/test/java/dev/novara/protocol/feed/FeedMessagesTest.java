package dev.novara.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Fixtures of version 2, with a distinct value in every field. */
class FeedMessagesTest {
  @Test
  void requestMatchesFixture() {
    var request = new FeedRequest(FeedRequest.ORDERS, 0x0203, 5, 6, 7);
    var buffer = new UnsafeBuffer(new byte[FeedRequest.BYTES]);
    request.encode(buffer);
    assertFixture(
        "02 04 0302 05000000 0600000000000000 0700000000000000",
        request,
        buffer.byteArray(),
        bytes -> FeedRequest.decode(new UnsafeBuffer(bytes), 0, bytes.length));
    buffer.putByte(0, (byte) 1);
    assertThatThrownBy(() -> FeedRequest.decode(buffer, 0, FeedRequest.BYTES))
        .hasMessageContainingAll("version 2", "version 1");
  }

  @Test
  void statusMatchesFixture() {
    var status = new ReplicaStatus(ReplicaState.SYNCED, true, false, 3, 4, 5, 6, 7, 8, 9, 10);
    assertFixture(
        "0200 0100 03000000 0400000000000000 0500000000000000 0600000000000000"
            + "0700000000000000 0800000000000000 0900000000000000 0a00000000000000",
        status,
        status.encode(),
        ReplicaStatus::decode);
  }

  @Test
  void depthMatchesFixture() {
    var depth = new Depth(9, 8, List.of(new Depth.Level(7, 6)), List.of(new Depth.Level(5, 4)));
    assertFixture(
        "0900000000000000 08000000 01000000 07000000 0600000000000000"
            + "01000000 05000000 0400000000000000",
        depth,
        depth.encode(),
        Depth::decode);
  }

  @Test
  void openOrdersMatchFixture() {
    var orders = new OpenOrders(9, 8, true, List.of(new OpenOrders.Order(7, 1, 6, 5)));
    assertFixture(
        "0900000000000000 0800000000000000 01000000 0700000000000000 01000000 06000000 05000000",
        orders,
        orders.encode(),
        OpenOrders::decode);
  }

  @Test
  void recordsMatchFixture() {
    var step = new FeedStep();
    step.wrap(
        new UnsafeBuffer(
            parseHex(
                "0900000000000000 2b01 28 00 00 02 0000 0b00000000000000 0a00000000000000"
                    + "64000000 07000000 03000000 04000000 05000000 63000000")),
        0);
    assertThat(
            new long[] {
              step.getStep(),
              step.getFirm(),
              step.getType(),
              step.getFlags(),
              step.getResultCode(),
              step.getClientOrderId(),
              step.getTargetOrderId(),
              step.getPrice(),
              step.getQuantity(),
              step.getTradedQuantity(),
              step.getRemovedQuantity(),
              step.getEpoch(),
              step.getRemovedPrice()
            })
        .containsExactly(9, 299, 8, 2, 2, 11, 10, 100, 7, 3, 4, 5, 99);
    var event = new FeedEvent();
    event.wrap(
        new UnsafeBuffer(
            parseHex(
                "0900000000000000 2b01 0600 02 01 0000 0b00000000000000 0c00000000000000"
                    + "64000000 03000000 0400000000000000 05000000 00000000 0d00000000000000")),
        0);
    assertThat(
            new long[] {
              event.getTakerFirm(),
              event.getMakerFirm(),
              event.getKind(),
              event.getMakerSide(),
              event.getTakerOrderId(),
              event.getMakerOrderId(),
              event.getRecordIndex(),
              event.getTimeMicros()
            })
        .containsExactly(299, 6, 2, 1, 11, 12, 4, 13);
  }

  @Test
  void enumCodesAreStable() {
    assertThat(Arrays.toString(FeedFilter.values()))
        .isEqualTo(
            "[FINALITY_ONLY, ALL, OWN_LANE, OWN_LANE_AND_VENUE, OWN_LANE_AND_REJECTIONS, GATEWAY]");
    assertThat(Arrays.toString(ReplicaState.values())).isEqualTo("[EMPTY, RESTARTED, SYNCED]");
    assertThat(Arrays.toString(FeedError.values()))
        .isEqualTo(
            "[UNSUPPORTED_VERSION, INVALID_REQUEST, FORBIDDEN, NOT_SYNCED, NOT_FINAL, PRUNED,"
                + " OVERLOADED, STORAGE_FAILURE, KEY_REVOKED, NO_SUCH_FILL, KEYS_UNCONFIRMED, ARCHIVE_UNAVAILABLE]");
  }

  private static <T> void assertFixture(
      String hex, T value, byte[] encoded, Function<byte[], T> decoder) {
    assertThat(encoded).isEqualTo(parseHex(hex));
    assertThat(decoder.apply(parseHex(hex))).isEqualTo(value);
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
