package dev.novara.book;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.StepBatch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares batches, with rollbacks and snapshots between them, with one step at a time. */
final class OrderBookBatchTest {
  static final int STEP_COUNT = 120_000;
  private static final int[] MAX_BATCH_LENGTHS = {3, 20, 100, 100, OrderBook.MAX_STEPS_PER_ROUND};

  /** The digests are from the previous book, so they pin how the logs of release 0.5.0 replay. */
  @ParameterizedTest
  @CsvSource({
    "0, 6813330073320947661",
    "1, -1946617740430578224",
    "2, 7122341253667577501",
    "3, 4858826951554264046",
    "4, 5048759877916763559",
    "5, -3795073724452285485",
    "6, 3593391434419578556",
    "7, 7117936872944228715",
    "8, -2487768896190805774",
    "9, 7521102700572640652",
    "10, 4731887598420586765",
    "11, -3997784097983556441",
    "12, -4743906036114374657",
    "13, -8187932424096129448",
    "14, 698631334322553000",
    "15, 4543930091399729625",
    "16, 7974138821619997687",
    "17, -2985974741670665676",
    "18, -2002464110071671138",
    "19, -1695373429830485575",
    "20, -7387331101477525926",
    "21, 4241315430169903631",
    "22, -9083987776576791096",
    "23, -5033304148789405560"
  })
  void batchesGiveTheResultsOfEarlierReleases(long seed, long expectedDigest) throws IOException {
    var flow = new MixedFlow(seed, STEP_COUNT);
    assertThat(flow.computeDigest()).isEqualTo(expectedDigest);
    assertThat(findFirstDifference(flow, seed, LinkPolicy.Parameters.DEFAULT)).isEqualTo(-1);
    assertThat(findFirstDifference(flow, seed, chooseLazyParameters(seed))).isEqualTo(-1);
    assertBulkReplayAgrees(flow);
  }

  @Test
  void comparisonDetectsTwoSwappedSteps() throws IOException {
    var flow = new MixedFlow(1, 1000);
    long[] words = flow.steps.getWords();
    long[] firstStep = Arrays.copyOf(words, StepBatch.WORDS_PER_STEP);
    System.arraycopy(words, firstStep.length, words, 0, firstStep.length);
    System.arraycopy(firstStep, 0, words, firstStep.length, firstStep.length);
    assertThat(findFirstDifference(flow, 1, LinkPolicy.Parameters.DEFAULT)).isNotNegative();
  }

  /** Returns values with which a backlog soon grows again, behind horizons near the best prices. */
  static LinkPolicy.Parameters chooseLazyParameters(long seed) {
    var random = new SplittableRandom(~seed);
    return new LinkPolicy.Parameters(
        random.nextInt(3),
        random.nextInt(20),
        random.nextInt(100),
        1 << random.nextInt(7),
        random.nextInt(4),
        random.nextInt(4));
  }

  /** Returns the first step of the first batch whose trace differs, or -1. */
  static long findFirstDifference(MixedFlow flow, long seed, LinkPolicy.Parameters parameters)
      throws IOException {
    var random = new SplittableRandom(seed);
    int maxLength = MAX_BATCH_LENGTHS[random.nextInt(MAX_BATCH_LENGTHS.length)];
    var trace = new LongArrayList();
    try (var book = new OrderBook(flow.settings, seed, parameters)) {
      for (int start = 0; start < flow.steps.getCount(); start = (int) book.getLastStep()) {
        while (random.nextInt(4) == 0) {
          // Some steps are skipped, so that the next batch does not just repeat this one.
          applyBatch(book, flow.steps, start + random.nextInt(3), maxLength, random);
          if (random.nextInt(20) == 0) {
            // A query links the backlog while the batch's removals are uncommitted.
            book.getDepth(random.nextInt(2), 1);
          }
          book.rollback();
          // An idle sequencer's commits promote orders early.
          for (int count = seed % 2 == 0 ? 0 : random.nextInt(40); count > 0; count--) {
            book.commit();
          }
        }
        int traceIndex = trace.size();
        int count = applyBatch(book, flow.steps, start, maxLength, random);
        for (int index = 0; index < count; index++) {
          MixedFlow.addStepToTrace(trace, book, index);
          trace.addLong(StepRecords.getDetail(book.getRecords().getRecord(index)));
          if (index == count - 1 && book.isAwaitingScan()) {
            // The events of this mass cancel's first call follow its commit.
            book.commit();
            book.resume();
          }
          MixedFlow.addEventsToTrace(trace, book.getEvents(), start + index + 1L);
        }
        MixedFlow.completeStep(trace, book);
        for (; traceIndex < trace.size(); traceIndex++) {
          if (trace.getLong(traceIndex) != flow.trace.getLong(traceIndex)) {
            return start + 1L;
          }
        }
        if (random.nextInt(STEP_COUNT) < count) {
          book.readSnapshot(new ByteArrayInputStream(OrderBookPropertyTest.writeSnapshot(book)));
        }
      }
      return Arrays.equals(OrderBookPropertyTest.writeSnapshot(book), flow.snapshot)
          ? -1
          : book.getLastStep();
    }
  }

  static void assertBulkReplayAgrees(MixedFlow flow) throws IOException {
    int[] removedPrices = new int[flow.steps.getCount()];
    try (var book = new OrderBook(flow.settings)) {
      book.applyAll(flow.steps, (index, _, _) -> removedPrices[index] = book.getRemovedPrice());
      assertThat(Arrays.mismatch(removedPrices, flow.removedPrices)).isEqualTo(-1);
      assertThat(OrderBookPropertyTest.writeSnapshot(book)).isEqualTo(flow.snapshot);
    }
  }

  private static int applyBatch(
      OrderBook book, StepBatch steps, int start, int maxLength, SplittableRandom random) {
    int firstIndex = Math.min(start, steps.getCount());
    int count = Math.min(1 + random.nextInt(maxLength), steps.getCount() - firstIndex);
    book.getRecords().copyFromWords(steps.getWords(), firstIndex, count);
    int workBudget = random.nextInt(8) == 0 ? random.nextInt(40) : Integer.MAX_VALUE;
    return random.nextBoolean()
        ? book.applyRound(count, workBudget)
        : book.applyBatch(count, workBudget);
  }
}
