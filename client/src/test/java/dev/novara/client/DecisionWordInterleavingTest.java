package dev.novara.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.novara.book.OrderBook;
import dev.novara.client.InterleavingExplorer.Execution;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.DecisionReader;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every schedule with a bounded count of preemptions, over the production first-response code. */
class DecisionWordInterleavingTest {
  private static final int MAX_PREEMPTIONS = Integer.getInteger("novara.preemptions", 2);
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 8);

  /** One slot, so that every request reuses the slot of the one before. */
  private static final LaneSettings SETTINGS =
      new LaneSettings(VENUE, 2, LaneFixture.BOUND_NANOS, 10_000_000, 1);

  private final OrderBook firstBook = new OrderBook(VENUE);
  private final OrderBook secondBook = new OrderBook(VENUE);
  private final Set<List<Integer>> observedEpochs = new HashSet<>();

  @AfterEach
  void closeBooks() {
    firstBook.close();
    secondBook.close();
  }

  @Test
  void guardAndSequencerAgreeOnEveryRequestWhileItsSlotIsReused() {
    new InterleavingExplorer().explore(MAX_PREEMPTIONS, this::createGuardRace);

    assertThat(observedEpochs).contains(List.of(1, 1), List.of(0, 1), List.of(1, 0), List.of(0, 0));
  }

  @Test
  void wokenSequencerDoesNotDisturbItsSuccessor() {
    new InterleavingExplorer().explore(MAX_PREEMPTIONS, this::createTakeover);

    assertThat(observedEpochs).contains(List.of(1, 2), List.of(0, 2), List.of(1, 1), List.of(1, 0));
  }

  @Test
  void readerNeverPairsAWordWithTheRecordOfAnotherTenure() {
    assertThat(new InterleavingExplorer().explore(MAX_PREEMPTIONS + 1, this::createSeatReuse))
        .isGreaterThan(100);
  }

  @Test
  void explorerFindsANonAtomicCompareAndSet() {
    var explorer =
        new InterleavingExplorer() {
          @Override
          public long compareAndExchange(long address, long expected, long value) {
            long found = getLong(address);
            if (found == expected) {
              putLong(address, value);
            }
            return found;
          }
        };

    assertThatThrownBy(() -> explorer.explore(MAX_PREEMPTIONS, this::createGuardRace))
        .isInstanceOf(AssertionError.class);
  }

  private Execution createGuardRace(SharedMemory memory) {
    var lanes = new LaneFixture(memory, SETTINGS);
    LaneFixture.Sequencer sequencer = startSequencer(lanes);
    LaneFixture.Client client = sendFirstRequest(lanes);
    return new Execution(
        List.of(() -> sequencer.runDutyCycles(3), () -> resend(lanes, client), lanes::expireBound),
        () -> checkLoggedSteps(lanes, sequencer, client, 2));
  }

  private void checkLoggedSteps(
      LaneFixture lanes,
      LaneFixture.Sequencer sequencer,
      LaneFixture.Client client,
      int cycleCount) {
    sequencer.runDutyCycles(cycleCount);
    List<Answer> answers = collectAnswers(lanes, client);
    List<Long> logged = sequencer.drainOrderIds();
    assertThat(answers.stream().filter(answer -> !answer.isBusy()).map(Answer::clientOrderId))
        .containsExactlyElementsOf(logged);
    assertThat(firstBook.getLastStep()).isEqualTo(logged.size());
    checkSteps(answers, 1, logged);
  }

  private Execution createTakeover(SharedMemory memory) {
    var lanes = new LaneFixture(memory, SETTINGS);
    LaneFixture.Sequencer first = startSequencer(lanes);

    secondBook.reset();
    LaneFixture.Sequencer second = lanes.new Sequencer(1, secondBook, 64);
    LaneFixture.Client client = sendFirstRequest(lanes);
    Runnable takeOver =
        () -> {
          lanes.clock.advance(100);
          assertThat(second.engine.activate(2)).isTrue();
          second.runDutyCycles(1);
        };
    return new Execution(
        List.of(() -> first.runDutyCycles(2), takeOver, () -> resend(lanes, client)),
        () -> {
          second.runDutyCycles(1);
          List<Answer> answers = collectAnswers(lanes, client);
          first.runDutyCycles(1);
          assertThat(first.engine.isActive()).isFalse();
          checkSteps(answers, 1, first.drainOrderIds());
          checkSteps(answers, 2, second.drainOrderIds());
        });
  }

  /** A restarted process takes the seat that the word still names, at a far later step. */
  private Execution createSeatReuse(SharedMemory memory) {
    var lanes = new LaneFixture(memory, SETTINGS);
    startSequencer(lanes);
    lanes.control.writeSeatBaseStep(0, 1 << 20);
    LaneFixture.Sequencer restarted = lanes.new Sequencer(0, firstBook, 64);
    Runnable read =
        () -> {
          var reader = new DecisionReader(lanes.control);
          assertThat(List.of((long) reader.getEpoch(), reader.getCommittedStep()))
              .isIn(List.of(1L, 1L << 20), List.of((long) Integer.MAX_VALUE, 0L), List.of(2L, 0L));
        };
    return new Execution(List.of(() -> restarted.engine.activate(2), read), read);
  }

  private LaneFixture.Sequencer startSequencer(LaneFixture lanes) {
    firstBook.reset();
    LaneFixture.Sequencer sequencer = lanes.new Sequencer(0, firstBook, 64);
    sequencer.engine.activate(1);
    return sequencer;
  }

  private static LaneFixture.Client sendFirstRequest(LaneFixture lanes) {
    LaneFixture.Client client = lanes.new Client(0, -1);
    lanes.clock.advance(200);
    client.sendOrders(1);
    return client;
  }

  private static void resend(LaneFixture lanes, LaneFixture.Client client) {
    client.poll();
    lanes.clock.advance(200);
    client.sendOrders(1);
  }

  private List<Answer> collectAnswers(LaneFixture lanes, LaneFixture.Client client) {
    lanes.expireBound();
    List<Answer> answers = client.poll();
    assertThat(answers)
        .extracting(Answer::clientOrderId)
        .containsExactlyElementsOf(LongStream.rangeClosed(1, client.lastOrderId).boxed().toList());
    observedEpochs.add(answers.stream().map(Answer::epoch).toList());
    return answers;
  }

  /** Each logged step was answered as that step; any other answer lies past the log's end. */
  private static void checkSteps(List<Answer> answers, int epoch, List<Long> logged) {
    assertThat(
            answers.stream()
                .filter(answer -> answer.epoch() == epoch && answer.step() <= logged.size()))
        .allMatch(answer -> logged.get((int) answer.step() - 1) == answer.clientOrderId())
        .hasSameSizeAs(logged);
  }
}
