package dev.novara.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.bench.load.Fingerprints;
import dev.novara.bench.load.LaneRecorder;
import dev.novara.bench.load.RecordingRing;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.block.BlockEncoder;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.lane.EventWords;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.ReplicaIdentity;
import dev.novara.replica.storage.StorageSettings;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.simulator.disk.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plants faults in one correct history. In it, firm 0 sells 10 at step 1, firm 1 buys 4 of them at
 * step 2, firm 0's second order is answered BUSY, and its third rests at step 3.
 */
class HistoryCheckTest {
  private static final VenueSettings VENUE = new VenueSettings(1, 2, 100);
  private static final int EPOCH = 1;
  private static final Order SELL = new Order(0, OrderFlags.SELL, 1, 100, 10);
  private static final Order BUY = new Order(1, OrderFlags.BUY, 1, 100, 4);
  private static final Order SHED = new Order(0, OrderFlags.SELL, 2, 101, 7);
  private static final Order LAST = new Order(0, OrderFlags.SELL, 3, 102, 5);

  private record Order(int firm, int side, long id, int price, int quantity) {}

  private final List<SimulatedDisk> disks = new ArrayList<>();
  private final long[] finalSteps = new long[Limits.REPLICA_COUNT];
  @TempDir Path directory;
  private RecordingRing ring;
  private LaneRecorder recorder;

  @BeforeEach
  void sendRequests() {
    RecordingRing.create(directory.resolve("lane"), 1000);
    ring = RecordingRing.openForWriting(directory.resolve("lane"));
    recorder = new LaneRecorder(ring);
    recorder.recordAttach(0);
    recordBatch(4);
    recorder.recordPublished(2);
    replaceLogs(SELL, BUY, LAST);
  }

  @AfterEach
  void closeRing() {
    ring.close();
  }

  @Test
  void acceptsTheCorrectHistory() {
    recordCorrectHistory();

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsARestartThatRepeatsCallbacksAndLosesAnUnpublishedBatch() {
    recordResponses(4);
    recordFills(4, true);
    recordOutcomes(true, 0, 1);
    recordBatch(3);
    recorder.recordAttach(4);
    recordCorrectHistory();

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void acceptsARevokedResultThatIsNotInTheLog() {
    replaceLogs(SELL, BUY);
    recordResponses(4);
    recordFills(4, true);
    recordOutcomes(true, 0, 1);
    recordOutcomes(false, 3);

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsABusyRequestInTheLog() {
    replaceLogs(SELL, BUY, LAST, SHED);
    recordCorrectHistory();

    assertThat(findViolations())
        .containsExactly("lane 0: the final results at step 4 lack 1 that the log holds");
  }

  @Test
  void detectsARevokedResultInTheLog() {
    recordResponses(4);
    recordFills(4, true);
    recordOutcomes(true, 0, 1);
    recordOutcomes(false, 3);

    assertThat(findViolations())
        .containsExactly("lane 0: the final results at step 3 lack 1 that the log holds");
  }

  @Test
  void detectsAFinalResultThatTheLogLost() {
    replaceLogs(SELL, BUY);
    recordCorrectHistory();

    assertThat(findViolations())
        .containsExactly(
            "lane 0: the final results at step 3 include 1 that the log does not hold");
  }

  @Test
  void detectsAChangedRequest() {
    replaceLogs(SELL, BUY, new Order(0, OrderFlags.SELL, 3, 103, 5));
    recordCorrectHistory();

    assertThat(findViolations())
        .containsExactly("lane 0: the final results at step 3 differ from a replay of the log");
  }

  @Test
  void detectsAWrongResult() {
    recordResponses(3);
    recordFills(4, true);
    recordOutcomes(true, 0, 1, 3);

    assertThat(findViolations())
        .containsExactly("lane 0: the final results at step 2 differ from a replay of the log");
  }

  @Test
  void detectsAWrongFill() {
    recordResponses(4);
    recordFills(3, true);
    recordOutcomes(true, 0, 1, 3);

    assertThat(findViolations())
        .containsExactly("lane 0: the final events at step 2 differ from a replay of the log");
  }

  @Test
  void detectsRevokedFillsOfAFinalStep() {
    recordResponses(4);
    recordFills(4, false);
    recordOutcomes(true, 0, 1, 3);

    assertThat(findViolations())
        .containsExactly("lane 0: the final events at step 2 lack 2 that the log holds");
  }

  @Test
  void detectsARepeatedFill() {
    recordCorrectHistory();
    recordFill(1, 1, EventWords.TAKER_FILL, OrderFlags.BUY, 4);

    assertThat(findViolations()).containsExactly("lane 0: event 1 at step 2 was delivered twice");
  }

  @Test
  void detectsASecondFirstResponse() {
    recordCorrectHistory();
    recorder.recordBusy(2, 1);

    assertThat(findViolations())
        .containsExactly(
            "lane 0: a BUSY response arrived for sequence 2, which was not awaiting one");
  }

  @Test
  void acceptsARunOfBusyResponsesThatOverlapsTheLastBeforeARestart() {
    recordCorrectHistory();
    recordBatch(5);
    recorder.recordBusy(4, 3);
    recorder.recordAttach(9);
    recorder.recordBusy(5, 4);

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsRunsOfBusyResponsesThatOverlapWithoutARestart() {
    recordCorrectHistory();
    recordBatch(5);
    recorder.recordBusy(4, 3);
    recorder.recordBusy(6, 3);

    assertThat(findViolations())
        .containsExactly(
            "lane 0: a BUSY response arrived for sequence 6, which was not awaiting one");
  }

  @Test
  void detectsAResponseThatChangesAcrossARestart() {
    recordCorrectHistory();
    recorder.recordAttach(4);
    recorder.recordBusy(3, 1);

    assertThat(findViolations())
        .containsExactly(
            "lane 0: a BUSY response arrived for sequence 3, which was not awaiting one");
  }

  @Test
  void detectsUnansweredRequests() {
    recordCorrectHistory();
    recordBatch(3);
    recorder.recordPublished(3);
    recorder.recordBusy(5, 1);

    assertThat(findViolations())
        .containsExactly(
            "lane 0: a BUSY response arrived for sequence 5 before any for sequence 4",
            "lane 0: 1 requests have no first response, from sequence 6");
  }

  @Test
  void detectsAResultThatIsBothFinalAndRevoked() {
    recordCorrectHistory();
    recordOutcomes(false, 3);

    assertThat(findViolations())
        .containsExactly("lane 0: REVOKED arrived for sequence 3, which was not awaiting one");
  }

  @Test
  void detectsAResultWithoutAnOutcome() {
    recordResponses(4);
    recordFills(4, true);
    recordOutcomes(true, 0, 1);

    assertThat(findViolations())
        .contains("lane 0: 1 results are neither final nor revoked, from sequence 3");
  }

  @Test
  void detectsAStepThatIsGivenToTwoRequests() {
    recordCorrectHistory();
    recordBatch(1);
    recordResult(4, 3, LAST, ResultCode.RESTING, 0);
    recordOutcomes(true, 4);

    assertThat(findViolations()).contains("lane 0: step 3 became final after step 3");
  }

  @Test
  void detectsALogThatDiffers() {
    recordCorrectHistory();
    disks.set(4, createLog(SELL, BUY, SHED));

    assertThat(findViolations())
        .contains("the logs of replica0 and replica4 differ at final block 4");
  }

  @Test
  void detectsALogThatEndsBeforeItsFinalStep() {
    recordCorrectHistory();
    disks.set(0, createLog(SELL));

    assertThat(findViolations())
        .containsExactly(
            "the log of replica0 is invalid: it ends at step 1, but is final to step 3");
  }

  @Test
  void detectsAFlippedBit() {
    recordCorrectHistory();
    String segmentName =
        disks.get(0).listFiles().stream()
            .filter(name -> name.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    disks.get(0).flipBit(segmentName, (Disk.PAGE_BYTES + 300L) * Byte.SIZE);

    assertThat(findViolations())
        .singleElement()
        .asString()
        .startsWith("the log of replica0 is invalid");
  }

  @Test
  void detectsAFinalStepWithoutAQuorum() {
    recordCorrectHistory();
    Arrays.fill(finalSteps, 0, 3, 2);

    assertThat(findViolations()).containsExactly("step 3 is final, but only 2 logs hold it");
  }

  private void recordCorrectHistory() {
    recordResponses(4);
    recordFills(4, true);
    recordOutcomes(true, 0, 1, 3);
  }

  private void recordBatch(int count) {
    recorder.reserveBatch();
    recorder.recordBatch(1, 0, count, count, 0);
  }

  private void recordResponses(int tradedQuantity) {
    recordResult(0, 1, SELL, ResultCode.RESTING, 0);
    recordResult(1, 2, BUY, ResultCode.FILLED, tradedQuantity);
    recorder.recordBusy(2, 1);
    recordResult(3, 3, LAST, ResultCode.RESTING, 0);
  }

  private void recordResult(long sequence, long step, Order order, int resultCode, long detail) {
    long header = StepBatch.packHeader(order.firm(), OrderType.LIMIT, order.side());
    long priceQuantity = StepBatch.packPriceQuantity(order.price(), order.quantity());
    recorder.recordResult(
        sequence,
        EPOCH,
        step,
        false,
        Fingerprints.hashResult(header, order.id(), 0, priceQuantity, resultCode, detail));
  }

  private void recordFills(int makerQuantity, boolean areFinal) {
    recordFill(0, 0, EventWords.MAKER_FILL, OrderFlags.SELL, makerQuantity);
    recordFill(1, 1, EventWords.TAKER_FILL, OrderFlags.BUY, 4);
    recorder.recordEventOutcome(0, areFinal);
    recorder.recordEventOutcome(1, areFinal);
  }

  private void recordFill(long sequence, int firm, int kind, int side, int quantity) {
    long header = EventWords.packHeader(EPOCH, firm, kind, side);
    recorder.recordEvent(
        sequence,
        EPOCH,
        2,
        Fingerprints.hashEvent(header, 1, StepBatch.packPriceQuantity(100, quantity)));
  }

  private void recordOutcomes(boolean areFinal, long... sequences) {
    Arrays.stream(sequences).forEach(sequence -> recorder.recordOutcome(sequence, areFinal));
  }

  private void replaceLogs(Order... orders) {
    disks.clear();
    IntStream.range(0, Limits.REPLICA_COUNT).forEach(_ -> disks.add(createLog(orders)));
    Arrays.fill(finalSteps, orders.length);
  }

  /** Writes an epoch start, and then one block for each order. */
  private static SimulatedDisk createLog(Order... orders) {
    var disk = new SimulatedDisk(1);
    var identity = new ReplicaIdentity(1, 0, VENUE);
    ReplicaDirectory.format(disk, identity);
    try (var replica = ReplicaDirectory.open(disk, identity, StorageSettings.SMALL, () -> 0)) {
      var encoder = new BlockEncoder(1, 1, new SplittableRandom(1));
      var buffer = new UnsafeBuffer(new byte[BlockHeader.getMaxBlockBytes(1) + 64]);
      replica.getLog().append(buffer, 0, encoder.encodeEpochStart(EPOCH, VENUE, buffer, 0));
      for (Order order : orders) {
        var steps = new StepBatch(1);
        steps.add(
            order.firm(),
            OrderType.LIMIT,
            order.side(),
            order.id(),
            order.price(),
            order.quantity(),
            0);
        replica.getLog().append(buffer, 0, encoder.encodeSteps(steps, 0, 1, buffer, 0));
      }
      replica.getLog().flush();
    }
    return disk;
  }

  private List<String> findViolations() {
    var violations = new Violations();
    // A large expected step count puts all steps into one window, which must then be searched.
    var clientDigests = new HistoryDigests(VENUE, 0, 1_000_000);
    var replayDigests = new HistoryDigests(VENUE, 0, 1_000_000);
    try (RecordingRing reader = RecordingRing.openForReading(directory.resolve("lane"));
        var audit = new StoredLogAudit(List.copyOf(disks), VENUE, replayDigests)) {
      var history = new LaneHistory(0, reader, clientDigests, new IgnoringListener(), violations);
      history.readRecords(reader.readTail());
      history.finishRecording(10);
      audit.finishAudit(finalSteps, violations);
    }
    clientDigests.compareWithReplay(replayDigests, violations);
    return violations.getMessages();
  }

  private static final class IgnoringListener implements RequestListener {
    @Override
    public void onLag(int phaseIndex, long lagNanos) {}

    @Override
    public void onRefused(int phaseIndex, long sendNanos, int count, int cancelCount) {}

    @Override
    public void onResponses(List<RecordedRequest> requests, long observedNanos) {}

    @Override
    public void onOutcome(RecordedRequest request, long observedNanos) {}

    @Override
    public void onUnanswered(RecordedRequest request) {}
  }
}
