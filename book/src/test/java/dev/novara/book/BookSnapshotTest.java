package dev.novara.book;

import static dev.novara.book.OrderBookPropertyTest.writeSnapshot;
import static dev.novara.protocol.OrderFlags.BUY;
import static dev.novara.protocol.OrderFlags.SELL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.VenueSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookSnapshotTest {
  private static final int VERSION_OFFSET = 7;
  private static final int HEADER_BYTES = 32;
  private static final int CONTROL_WORD_BYTES = 12;

  private static final byte[] VERSION_1_FIXTURE =
      HexFormat.of()
          .parseHex(
              """
              4e56424b 00000001 00000001 00000002 0000000a 0000000000000004 00000003
              0001 00 0000000000000009 00000063 00000007
              0001 00 0000000000000005 00000062 00000006
              0000 01 0000000000000005 7fffffff 00000008
              0000000000000006 0000000000000005 0000000000000000
              0000000000000009 0000000000000005 0000000000000009 0000000000000000
              """
                  .replaceAll("\\s", ""));

  /** Firm 7 is added and has a quantity limit of 50, and the venue is halted. */
  private static final byte[] VERSION_2_FIXTURE =
      HexFormat.of()
          .parseHex(
              """
              4e56424b 00000002 00000001 00000002 0000000a 0000000000000004 00000001
              00000038 0000000000000001 00000039 0000000000000033 00008000 0000000000000001
              ffffffff 00000000
              0007 01 0000000000000005 7fffffff 00000008
              0000000000000000 0000000000000000
              0000000000000000 0000000000000000
              0000000000000005 0000000000000005 0000000000000000
              """
                  .replaceAll("\\s", ""));

  /** The same state, with the step that added firm 7. */
  private static final byte[] VERSION_3_FIXTURE =
      HexFormat.of()
          .parseHex(
              """
              4e56424b 00000003 00000001 00000002 0000000a 0000000000000004 00000001
              00000038 0000000000000001 00000039 0000000000000033 00008000 0000000000000001
              00008057 0000000000000002 ffffffff 00000000
              0007 01 0000000000000005 7fffffff 00000008
              0000000000000000 0000000000000000
              0000000000000000 0000000000000000
              0000000000000005 0000000000000005 0000000000000000
              """
                  .replaceAll("\\s", ""));

  private final OrderBook book = new OrderBook(new VenueSettings(1, 2, 10));

  @AfterEach
  void closeBook() {
    book.close();
  }

  @Test
  void deepBookMayChangeWhileItsSnapshotIsEncoded() throws IOException {
    try (var generator = new FlowGenerator(FlowShape.parse("resting=5e4,mid=1e9,spread=1e5"))) {
      generator.generatePreload();
      generator.generateRounds(1000);
      byte[] expectedBytes = OrderBookPropertyTest.writeSnapshot(generator.getBook());
      var output = new ByteArrayOutputStream();
      int partCount = 1;
      try (SnapshotEncoder encoder = generator.getBook().beginSnapshot(output)) {
        for (; !encoder.writePart(); partCount++) {
          generator.generateRounds(100);
        }
      }
      assertThat(partCount).isGreaterThan(10);
      assertThat(output.toByteArray()).isEqualTo(expectedBytes);
    }
  }

  @Test
  void writesTheStoredFixture() throws IOException {
    Step.createControl(ControlKind.ADD_FIRM, 7, 0, 0).applyTo(book);
    Step.createControl(ControlKind.SET_FIRM_LIMIT, 7, VenueLimit.MAX_QUANTITY.getCode(), 50)
        .applyTo(book);
    Step.createLimit(7, 5, SELL, Integer.MAX_VALUE, 8).applyTo(book);
    Step.createControl(ControlKind.HALT, 0, 0, 0).applyTo(book);
    assertThat(writeSnapshot(book)).isEqualTo(convertToVersion4(VERSION_3_FIXTURE));
    long expectedHash = book.computeStateHash();
    readSnapshot(VERSION_2_FIXTURE);
    assertThat(book.computeStateHash()).isEqualTo(expectedHash);
  }

  @Test
  void firstOrderStepIsNeverAfterAnOrderOfTheFirm() throws IOException {
    Step.createLimit(0, 5, SELL, 100, 8).applyTo(book);
    Step.createControl(ControlKind.ADD_FIRM, 7, 0, 0).applyTo(book);
    Step.createControl(ControlKind.ADD_FIRM, 8, 0, 0).applyTo(book);
    Step.createLimit(7, 5, SELL, 100, 8).applyTo(book);
    Step.createControl(ControlKind.RESET_IDS, 7, 0, 0).applyTo(book);
    readSnapshot(writeSnapshot(book));
    assertThat(listFirstOrderSteps(0, 1, 7, 8)).containsExactly(1L, 6L, 2L, 6L);

    // Version 2 does not say whether a firm without a last id has had orders.
    readSnapshot(VERSION_2_FIXTURE);
    readSnapshot(writeSnapshot(book));
    assertThat(listFirstOrderSteps(0, 1, 7)).containsOnly(1L);
  }

  @Test
  void version1GivesTheStateOfItsSteps() throws IOException {
    Step.createLimit(1, 5, BUY, 98, 6).applyTo(book);
    Step.createLimit(1, 9, BUY, 99, 7).applyTo(book);
    Step.createLimit(0, 5, SELL, Integer.MAX_VALUE, 8).applyTo(book);
    Step.createCancel(0, 6, 1).applyTo(book);
    byte[] expected = writeSnapshot(book);
    readSnapshot(VERSION_2_FIXTURE);
    readSnapshot(VERSION_1_FIXTURE);
    assertThat(writeSnapshot(book)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void flippedBitIsRefusedOrChangesTheState(int version) throws IOException {
    byte[] fixture = version == 2 ? VERSION_2_FIXTURE : VERSION_3_FIXTURE;
    readSnapshot(fixture);
    long originalHash = book.computeStateHash();
    List<Long> originalOrigins = listOrigins();
    for (int bit = 0; bit < fixture.length * Byte.SIZE; bit++) {
      byte[] bytes = fixture.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        readSnapshot(bytes);
      } catch (NovaraException exception) {
        assertThat(book.getControls().computeHash()).as("bit %d", bit).isZero();
        assertThat(book.computeStateHash()).as("bit %d", bit).isNotEqualTo(originalHash);
        continue;
      }
      byte[] written = writeSnapshot(book);
      assertThat(bytes[VERSION_OFFSET] == 2 ? convertToVersion2(written) : written)
          .as("bit %d", bit)
          .isEqualTo(bytes[VERSION_OFFSET] == 2 ? bytes : convertToVersion4(bytes));
      // The hash covers exactly what version 2 stores.
      if (Arrays.equals(convertToVersion2(bytes), VERSION_2_FIXTURE)) {
        assertThat(listOrigins()).as("bit %d", bit).isNotEqualTo(originalOrigins);
      } else {
        assertThat(book.computeStateHash()).as("bit %d", bit).isNotEqualTo(originalHash);
      }
    }
  }

  @Test
  void firmsOwnTheirOrdersAfterARestore() throws IOException {
    readSnapshot(VERSION_1_FIXTURE);
    assertThat(book.getLastStep()).isEqualTo(4);
    assertThat(book.getOpenOrders(1))
        .containsExactly(new RestingOrder(1, 5, BUY, 98, 6), new RestingOrder(1, 9, BUY, 99, 7));
    assertThat(Step.createCancel(0, 6, 5).applyTo(book)).isEqualTo(ResultCode.DUPLICATE_ID);
    assertThat(Step.createCancel(0, 7, 5).applyTo(book)).isEqualTo(ResultCode.ACCEPTED);
    new Step(1, OrderType.DISCONNECT_CANCEL, 0, 0, 0, 0, 0).applyTo(book);
    assertThat(book.getRestingOrderCount()).isZero();
  }

  @Test
  void refusesAnotherVersionOrCapacityByName() {
    assertThatThrownBy(() -> readSnapshot(copyWithByte(7, 5)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll("version 5", "version 4");
    assertThatThrownBy(() -> readSnapshot(copyWithByte(19, 11)))
        .isInstanceOf(NovaraException.class)
        .hasMessageContainingAll("bookCapacity=11", "bookCapacity=10");
  }

  @Test
  void truncatedSnapshotLeavesAnEmptyBook() {
    long emptyHash = book.computeStateHash();
    for (int length = 0; length < VERSION_1_FIXTURE.length; length++) {
      byte[] truncated = Arrays.copyOf(VERSION_1_FIXTURE, length);
      assertThatThrownBy(() -> readSnapshot(truncated)).hasMessageContaining("truncated");
      assertThat(book.computeStateHash()).isEqualTo(emptyHash);
    }
  }

  @Test
  void flippedBitIsRefusedOrGivesAnotherConsistentBook() throws IOException {
    readSnapshot(VERSION_1_FIXTURE);
    long originalHash = book.computeStateHash();
    for (int bit = 0; bit < VERSION_1_FIXTURE.length * Byte.SIZE; bit++) {
      int index = bit / Byte.SIZE;
      try {
        readSnapshot(copyWithByte(index, VERSION_1_FIXTURE[index] ^ (1 << (bit % Byte.SIZE))));
        assertThat(book.getOpenOrders(0).size() + book.getOpenOrders(1).size()).isEqualTo(3);
      } catch (NovaraException exception) {
        assertThat(book.getRestingOrderCount()).isZero();
      }
      assertThat(book.computeStateHash()).isNotEqualTo(originalHash);
    }
  }

  private List<Long> listFirstOrderSteps(int... firms) {
    return Arrays.stream(firms)
        .mapToObj(
            firm ->
                book.getControls()
                    .findFirstOrderStep(firm, book.getLastOrderId(firm), book.getLastStep()))
        .toList();
  }

  /** Returns each firm's first order step, with and without a last id. */
  private List<Long> listOrigins() {
    return Stream.of(0, 1, 7)
        .flatMap(
            firm ->
                Stream.of(0, 1)
                    .map(id -> book.getControls().findFirstOrderStep(firm, id, book.getLastStep())))
        .toList();
  }

  /** Sets the version, and removes the control words of the firms' origins. */
  private static byte[] convertToVersion2(byte[] snapshot) {
    var input = ByteBuffer.wrap(snapshot);
    var output = ByteBuffer.allocate(snapshot.length).put(snapshot, 0, HEADER_BYTES);
    int offset = HEADER_BYTES;
    for (; input.getInt(offset) != -1; offset += CONTROL_WORD_BYTES) {
      if (input.getInt(offset) < VenueControls.FIRM_ORIGINS) {
        output.put(snapshot, offset, CONTROL_WORD_BYTES);
      }
    }
    output.put(snapshot, offset, snapshot.length - offset).put(VERSION_OFFSET, (byte) 2);
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Without a band interval, version 4 differs from version 3 only in its number. */
  private static byte[] convertToVersion4(byte[] snapshot) {
    return ByteBuffer.wrap(snapshot.clone()).put(VERSION_OFFSET, (byte) 4).array();
  }

  private static byte[] copyWithByte(int index, int value) {
    byte[] bytes = VERSION_1_FIXTURE.clone();
    bytes[index] = (byte) value;
    return bytes;
  }

  private void readSnapshot(byte[] bytes) throws IOException {
    book.readSnapshot(new ByteArrayInputStream(bytes));
  }
}
