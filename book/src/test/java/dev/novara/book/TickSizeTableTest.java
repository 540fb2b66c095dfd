package dev.novara.book;

import static dev.novara.protocol.OrderFlags.BUY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ControlKind;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.ProtocolVersions;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.TickSizeCodes;
import dev.novara.protocol.feed.TickSizeHistory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickSizeTableTest {
  private static final int CAPACITY = 160;
  private static final Step VERSION_START =
      Step.createControl(
          ControlKind.START_VERSION, 0, ProtocolVersions.SECOND, ControlStep.VERSION_MARKER);

  private final BookDriver driver = new BookDriver(CAPACITY);
  private final OrderBook book = driver.book;

  @AfterEach
  void closeBook() {
    driver.close();
  }

  @Test
  void version1HasNoTickSize() {
    assertThat(driver.applyStep(createChange("1")).code()).isEqualTo(ResultCode.INVALID_TYPE);
    assertThat(book.getControls().listTickSizes(0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1E+9", "999999999", "100", "0.05", "1.23456789E-9"})
  void aCodeKeepsItsSize(String text) {
    long code = TickSizeCodes.encodeSize(new BigDecimal(text));
    assertThat(TickSizeCodes.isValidCode(code)).isTrue();
    assertThat(TickSizeCodes.decodeSize(code)).isEqualByComparingTo(text);
  }

  @Test
  void eachOrderKeepsTheSizeOfItsStepInASnapshot() throws IOException {
    var batch = new StepBatch(16);
    for (Step step :
        new Step[] {
          VERSION_START,
          Step.createLimit(1, 10, BUY, 99, 1),
          createChange("1"),
          Step.createLimit(1, 20, BUY, 99, 1),
          createChange("0.5"),
          Step.createLimit(1, 30, BUY, 99, 1),
          Step.createControl(ControlKind.RESET_IDS, 1, 0, 0),
          Step.createLimit(1, 5, BUY, 99, 1),
          createChange("0.01")
        }) {
      step.addTo(batch);
    }
    book.applyAll(batch);
    book.commit();
    var snapshot = new ByteArrayOutputStream();
    book.writeSnapshot(snapshot);

    try (var copy = new BookDriver(CAPACITY)) {
      copy.book.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
      assertThat(copy.book.computeStateHash()).isEqualTo(book.computeStateHash());
      TickSizeHistory history = readHistory(copy.book, 1);
      assertThat(history.findOrderSize(7, 10)).isNull();
      assertThat(history.findOrderSize(7, 20)).isEqualByComparingTo("1");
      assertThat(history.findOrderSize(7, 30)).isEqualByComparingTo("0.5");
      assertThat(history.findOrderSize(10, 5)).isEqualByComparingTo("0.5");
      assertThat(history.findOrderSize(10, 6)).isEqualByComparingTo("0.01");
      assertThat(readHistory(copy.book, 2).findOrderSize(4, 1)).isEqualByComparingTo("1");
    }
  }

  @Test
  void aRollbackRemovesTheChange() {
    driver.applyStep(VERSION_START);
    driver.applyStep(createChange("1"));
    driver.applyLimit(1, BUY, 99, 1);
    long hash = book.computeStateHash();
    TickSizeHistory history = readHistory(book, 1);

    Step change = createChange("0.5");
    StepResult.startStep(book, change).completeStep(book, change);
    assertThat(readHistory(book, 1).entries()).hasSize(2);
    book.rollback();

    assertThat(book.computeStateHash()).isEqualTo(hash);
    assertThat(readHistory(book, 1)).isEqualTo(history);
  }

  private static TickSizeHistory readHistory(OrderBook source, int firm) {
    return TickSizeHistory.decode(
        new TickSizeHistory(source.getLastStep(), source.getControls().listTickSizes(firm))
            .encode());
  }

  private static Step createChange(String tickSize) {
    return Step.createControl(
        ControlKind.SET_TICK_SIZE, 0, 0, TickSizeCodes.encodeSize(new BigDecimal(tickSize)));
  }
}
