package dev.novara.gateway;

import static dev.novara.gateway.FixMessages.assertFields;
import static dev.novara.gateway.FixMessages.createMessage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ResultCode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One firm on a real store. The test plays its lane, and reads its unsent reports. */
final class InProcessFirm implements AutoCloseable {
  static final int NUMBER = 1;
  static final long CLUSTER_ID = 7;
  static final Instrument INSTRUMENT = new Instrument("NOVARA", new BigDecimal("0.05"));

  final List<LaneRequest> requests = new ArrayList<>();
  final Store store;
  final Firm firm;

  private long lastStep;

  /** Opens {@code directory}/store, with the commit markers beside it. */
  InProcessFirm(Path directory, Instrument instrument) throws IOException {
    Path storeDirectory = Files.createDirectories(directory.resolve("store"));
    store =
        new Store(
            storeDirectory,
            CLUSTER_ID,
            directory.resolve("disk-marker"),
            directory.resolve("memory-marker"));
    firm = new Firm(store, NUMBER, instrument, requests::add, _ -> {});
  }

  static Command parseCommand(String fields) throws Exception {
    return CommandParser.parse(createMessage(fields), INSTRUMENT, false, false);
  }

  /** Executes a command, and expects exactly {@code expectedReports} at once. */
  void exchange(String fields, String... expectedReports) throws Exception {
    firm.onCommand(parseCommand(fields));
    expectReports(expectedReports);
  }

  void expectReports(String... expectedReports) {
    for (String expectedFields : expectedReports) {
      assertFields(firm.sessionStore.removeUnsentReport(), expectedFields);
    }
    assertThat(firm.sessionStore.hasUnsentReports()).as("further reports").isFalse();
  }

  /**
   * Returns the next step, in which {@code request} has {@code code} and removes {@code
   * removedQuantity}.
   */
  FinalStep createStep(LaneRequest request, int code, long removedQuantity) {
    var step = new FinalStep(NUMBER, 1, ++lastStep, 1);
    long targetId = request.hasTarget() ? request.bookOrderId() : 0;
    step.result =
        new FinalStep.Result(
            request.id(),
            request.type(),
            targetId,
            request.price(),
            request.quantity(),
            code,
            removedQuantity << 32);
    step.request = request.matches(step.result) ? request : null;
    step.isOrderResting = code == ResultCode.RESTING;
    return step;
  }

  /** Makes the oldest request final with {@code code}. */
  void completeRequest(int code, String... expectedReports) {
    applyStep(createStep(requests.removeFirst(), code, 0), expectedReports);
  }

  void applyStep(FinalStep step, String... expectedReports) {
    while (!firm.continueStep(step)) {}
    expectReports(expectedReports);
  }

  @Override
  public void close() throws IOException {
    store.commit(() -> {}).join();
    store.close();
  }
}
