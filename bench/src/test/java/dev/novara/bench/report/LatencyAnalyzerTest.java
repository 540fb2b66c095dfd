package dev.novara.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.bench.fault.Fault;
import dev.novara.bench.fault.InjectedFault;
import dev.novara.bench.history.HistoryDigests;
import dev.novara.bench.history.LaneHistory;
import dev.novara.bench.history.Violations;
import dev.novara.bench.load.LaneRecorder;
import dev.novara.bench.load.RecordingRing;
import dev.novara.bench.load.Records;
import dev.novara.bench.workload.Workloads;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.CommitTrace;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Measures scripted recordings. The phase starts at time 0 and lasts one second. */
class LatencyAnalyzerTest {
  private static final long BOUND_NANOS = 5_000;
  private static final long FINALITY_BOUND_NANOS = 10_000_000;

  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<InjectedFault> faults = new ArrayList<>();
  private final RunStatistics statistics =
      new RunStatistics(
          new RunStatistics.Settings(
              1, 1, () -> 0, 1_000_000_000, 100_000_000, BOUND_NANOS, FINALITY_BOUND_NANOS));
  @TempDir Path directory;
  private LaneRecorder recorder;
  private CommitTrace sequencer;
  private CommitTrace guard;
  private CommitTimeline commits;
  private List<RecordingRing> witnesses;
  private WitnessStalls stalls;

  @BeforeEach
  void createFiles() {
    recorder = new LaneRecorder(createRing("lane"));
    recorder.recordAttach(0);
    recorder.recordPhase(0);
    commits = register(new CommitTimeline(0));
    sequencer = createTrace("sequencer0-1.trace");
    guard = createTrace("guard0-2.trace");
    witnesses = IntStream.range(0, 3).mapToObj(index -> createRing("witness" + index)).toList();
    stalls =
        register(
            new WitnessStalls(
                IntStream.range(0, 3).mapToObj(index -> openReader("witness" + index)).toList()));
  }

  @AfterEach
  void closeFiles() {
    CloseHelper.closeAll(resources);
  }

  @Test
  void anAppliedRequestIsAnsweredByTheFirstDecisionThatCoversItsStep() {
    sendRequests(1_000, 1_100, 1);
    sequencer.append(900, 1_500, 6, 1);
    sequencer.append(950, 2_200, 7, 1);
    sequencer.append(2_000, 3_000, 9, 1);
    recorder.recordResult(0, 1, 7, false, 0);
    recorder.recordObserved(90_000);

    Metrics metrics = computeMetrics();

    assertThat(metrics.responseMaxNs()).isEqualTo(1_200);
    assertThat(metrics.observedMaxNs()).isEqualTo(89_000);
    assertThat(metrics.lateResponses()).isZero();
  }

  @Test
  void aBusyIsAnsweredByTheFirstCutoffOfAnyResponderThatReachesIt() {
    sendRequests(1_000, 1_100, 1);
    sequencer.append(999, 1_500, 0, 1);
    guard.append(1_000, 4_000, 0, 0);
    sequencer.append(4_500, 5_000, 0, 1);
    answerBusy(0, 90_000);

    assertThat(computeMetrics().responseMaxNs()).isEqualTo(3_000);
  }

  @Test
  void aBusyIsAnsweredByALaterAppliedRequestOfItsLane() {
    sendRequests(1_000, 1_100, 2);
    sequencer.append(900, 2_000, 1, 1);
    guard.append(5_000, 9_000, 0, 0);
    recorder.recordBusy(0, 1);
    recorder.recordResult(1, 1, 1, false, 0);
    recorder.recordObserved(90_000);

    assertThat(computeMetrics().responseMaxNs()).isEqualTo(1_000);
  }

  @Test
  void theClientsObservationCountsIfItIsEarlierOrNoDecisionWasTraced() {
    sendRequests(1_000, 1_100, 1);
    guard.append(1_000, 50_000, 0, 0);
    answerBusy(0, 3_000);
    sendRequests(60_000, 60_100, 1);
    answerBusy(1, 64_000);

    Metrics metrics = computeMetrics();

    assertThat(metrics.responseP50Ns()).isEqualTo(2_000);
    assertThat(metrics.responseMaxNs()).isEqualTo(4_000);
  }

  @Test
  void theSameStepOfAnEarlierEpochDoesNotCount() {
    sequencer.append(100, 500, 9, 1);
    sendRequests(1_000, 1_100, 1);
    sequencer.append(1_000, 4_000, 7, 2);
    recorder.recordResult(0, 2, 7, false, 0);
    recorder.recordObserved(90_000);

    assertThat(computeMetrics().responseMaxNs()).isEqualTo(3_000);
  }

  @Test
  void aFalseTimestampIsMeasuredFromTheTrueClock() {
    guard.append(500, 600, 0, 0);
    recorder.reserveBatch();
    recorder.recordBatch(1_000, -900, 1, 1, 0);
    recorder.recordPublished(1_100);
    answerBusy(0, 90_000);

    assertThat(computeMetrics().responseMaxNs()).isEqualTo(100);
  }

  @Test
  void aResponseAtTheBoundIsOnTimeAndOneNanosecondLaterIsLate() {
    sendRequests(1_000, 1_000, 1);
    answerBusy(0, 6_000);
    sendRequests(10_000, 10_000, 1);
    answerBusy(1, 15_001);

    assertLateCounts(0, 0, 1);
  }

  @Test
  void aHostFreezeNeedsTwoWitnessesStalledInFlightForTheWholeLateness() {
    sendLateRequest(0, 100_000);
    recordStall(0, 101_000, 126_000);
    recordStall(2, 99_000, 128_000);

    assertLateCounts(1, 0, 0);
  }

  @Test
  void shorterSeparateSingleOrEarlierStallsAreNoHostFreeze() {
    sendLateRequest(0, 100_000);
    recordStall(0, 101_000, 125_999);
    recordStall(1, 101_000, 129_000);
    sendLateRequest(1, 200_000);
    recordStall(0, 200_000, 225_000);
    recordStall(1, 205_000, 230_000);
    sendLateRequest(2, 300_000);
    recordStall(0, 300_000, 330_000);
    sendLateRequest(3, 400_000);
    recordStall(0, 350_000, 410_000);
    recordStall(1, 350_000, 410_000);

    assertLateCounts(0, 0, 4);
    assertThat(LateClusters.findClusters(statistics, stalls, 10).get(2))
        .isEqualTo(
            new Report.LateCluster(
                0.3, 30, 1, 1, 30_000, List.of(0), Map.of("guard0", 1L), List.of(30_000L, 0L, 0L)));
  }

  @Test
  void everyBusyOfABatchIsCounted() {
    recorder.reserveBatch();
    recorder.recordBatch(1_000, 0, 3, 3, 0b011);
    recorder.recordPublished(1_100);
    sendRequests(8_000, 8_100, 2);
    recorder.recordBusy(0, 5);
    recorder.recordObserved(10_000);

    Metrics metrics = computeMetrics();

    assertThat(List.of(metrics.busy(), metrics.lateOther(), metrics.responseMaxNs()))
        .containsExactly(5L, 3L, 9_000L);
    assertThat(metrics.responseP50Ns()).isEqualTo(9_000);
    assertThat(metrics.cancelShare()).isEqualTo(0.4);
  }

  @Test
  void aSenderStallNeedsTheResponseWithinTheBoundOfThePublish() {
    sendRequests(1_000, 20_000, 1);
    answerBusy(0, 25_000);
    sendRequests(101_000, 120_000, 1);
    answerBusy(1, 125_001);

    assertLateCounts(0, 1, 1);
  }

  @Test
  void goodputNeedsAnOnTimeResponseAndOnTimeFinality() {
    applyRequest(0, 1, 0, BOUND_NANOS, FINALITY_BOUND_NANOS, true);
    applyRequest(1, 1, 100_000_000, BOUND_NANOS + 1, 1_000_000, true);
    applyRequest(2, 1, 200_000_000, 1_000, FINALITY_BOUND_NANOS + 1, true);
    applyRequest(3, 1, 300_000_000, 1_000, 1_000_000, false);

    Metrics metrics = computeMetrics();

    assertThat(metrics.goodputPerS()).isEqualTo(1);
    assertThat(
            List.of(
                metrics.applied(),
                metrics.finalized(),
                metrics.revoked(),
                metrics.lateFinality(),
                metrics.lateResponses()))
        .containsExactly(4L, 3L, 1L, 1L, 1L);
  }

  @Test
  void theTotalsSumToOfferedAndOmitUntimedRequests() {
    recorder.recordPhase(Records.UNTIMED_PHASE);
    sendRequests(0, 1, 1);
    answerBusy(0, 900_000);
    recorder.recordPhase(0);
    recorder.reserveBatch();
    recorder.recordBatch(1_000_000, 0, 5, 3, 0b10011);
    recorder.recordPublished(1_000_100);
    recorder.recordResult(1, 1, 1, true, 0);
    answerBusy(2, 1_002_000);

    Metrics metrics = computeMetrics();

    assertThat(
            List.of(
                metrics.offered(),
                metrics.applied(),
                metrics.rejected(),
                metrics.busy(),
                metrics.refused(),
                metrics.unanswered()))
        .containsExactly(5L, 1L, 1L, 1L, 2L, 1L);
    assertThat(metrics.laneBusyShare()).containsExactly(0.6);
    assertThat(metrics.cancelBusyShare()).isEqualTo(2.0 / 3);
    assertThat(metrics.orderBusyShare()).isEqualTo(0.5);
    assertThat(metrics.responseMaxNs()).isEqualTo(2_000);
  }

  @Test
  void failoverEndsAtTheFirstResponseThatBecomesFinalUnderANewEpoch() {
    applyRequest(0, 1, 0, 1_000, 2_000, true);
    faults.add(
        new InjectedFault(
            Fault.parseFault("pause:sequencer@10+1"), "sequencer0", 1, 10_000_000, 11_000_000));
    faults.add(
        new InjectedFault(
            Fault.parseFault("kill:sequencer@100"), "sequencer0", 1, 100_000_000, 1_000_000_000));
    applyRequest(1, 2, 105_000_000, 1_000, 2_000, false);
    applyRequest(2, 3, 120_000_000, 1_000, 2_000, true);
    applyRequest(3, 3, 130_000_000, 1_000, 2_000, true);

    assertThat(computeMetrics().failoverMs()).isEqualTo(20.001);
    assertThat(createCalculator().listFaults())
        .extracting(Report.FaultEntry::failoverMs)
        .containsExactly(null, 20.001);
  }

  private void assertLateCounts(long hostFreezeCount, long senderStallCount, long otherCount) {
    Metrics metrics = computeMetrics();
    assertThat(
            List.of(
                metrics.lateHostFreeze(),
                metrics.lateSenderStall(),
                metrics.lateOther(),
                metrics.lateResponses()))
        .containsExactly(
            hostFreezeCount,
            senderStallCount,
            otherCount,
            hostFreezeCount + senderStallCount + otherCount);
  }

  /** A guard answers it 25 us late. */
  private void sendLateRequest(long sequence, long sendNanos) {
    sendRequests(sendNanos, sendNanos + 100, 1);
    guard.append(sendNanos, sendNanos + 30_000, 0, 0);
    answerBusy(sequence, sendNanos + 31_000);
  }

  private void applyRequest(
      long sequence,
      int epoch,
      long sendNanos,
      long responseDelay,
      long outcomeDelay,
      boolean isFinal) {
    sendRequests(sendNanos, sendNanos, 1);
    recorder.recordResult(sequence, epoch, sequence + 1, false, 0);
    recorder.recordObserved(sendNanos + responseDelay);
    recorder.recordOutcome(sequence, isFinal);
    recorder.recordObserved(sendNanos + outcomeDelay);
  }

  private void sendRequests(long sendNanos, long publishedNanos, int count) {
    recorder.reserveBatch();
    recorder.recordBatch(sendNanos, 0, count, count, 0);
    recorder.recordPublished(publishedNanos);
  }

  private void answerBusy(long sequence, long observedNanos) {
    recorder.recordBusy(sequence, 1);
    recorder.recordObserved(observedNanos);
  }

  private void recordStall(int witnessIndex, long startNanos, long endNanos) {
    RecordingRing ring = witnesses.get(witnessIndex);
    ring.reserveWords(2);
    ring.putWord(startNanos);
    ring.putWord(endNanos);
    ring.commitWrites();
  }

  private Metrics computeMetrics() {
    commits.copyDecisions(Long.MAX_VALUE - 1);
    stalls.copyStalls();
    RecordingRing reader = openReader("lane");
    var digests = new HistoryDigests(new VenueSettings(1, 1, 1), 0, 100);
    var history =
        new LaneHistory(
            0,
            reader,
            digests,
            new LatencyAnalyzer(0, statistics, commits, stalls),
            new Violations());
    history.readRecords(reader.readTail());
    history.finishRecording(2_000_000_000);
    return createCalculator().computeTotals();
  }

  private MetricsCalculator createCalculator() {
    return new MetricsCalculator(
        statistics,
        List.of(Workloads.createPhase(1000, 1)),
        faults,
        _ -> Optional.empty(),
        new long[1]);
  }

  private CommitTrace createTrace(String name) {
    CommitTrace trace = register(CommitTrace.create(directory.resolve(name), 64));
    commits.addTrace(directory.resolve(name));
    return trace;
  }

  private RecordingRing createRing(String name) {
    RecordingRing.create(directory.resolve(name), 1000);
    return register(RecordingRing.openForWriting(directory.resolve(name)));
  }

  private RecordingRing openReader(String name) {
    return register(RecordingRing.openForReading(directory.resolve(name)));
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }
}
