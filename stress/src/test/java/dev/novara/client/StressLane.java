package dev.novara.client;

import dev.novara.book.OrderBook;
import dev.novara.client.LaneFixture.Answer;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A lane with a production client, sequencer and guard. It has one slot, so every request
 * overwrites the one before. It is too expensive to create for each sample, so samples take it from
 * a pool.
 */
final class StressLane {
  private static final VenueSettings VENUE = new VenueSettings(1, 1, 8);
  private static final LaneSettings SETTINGS =
      new LaneSettings(VENUE, 2, LaneFixture.BOUND_NANOS, 10_000_000, 1);
  private static final int CLOCK_STEP_NANOS = 200;
  private static final Set<String> CORRECT_OUTCOMES = Set.of("applied, logged", "busy, not logged");

  /** The idle lanes on one implementation of shared memory. */
  static final class Pool {
    private final SharedMemory memory;
    private final Queue<StressLane> idleLanes = new ConcurrentLinkedQueue<>();

    Pool(SharedMemory memory) {
      this.memory = memory;
    }

    /** Returns a lane without open requests, whose cutoff is recent. */
    StressLane acquireLane() {
      StressLane lane = idleLanes.poll();
      if (lane == null) {
        lane = new StressLane(this);
      }
      lane.runSequencer();
      lane.client.poll().clear();
      lane.lanes.clock.advance(CLOCK_STEP_NANOS);
      return lane;
    }
  }

  private final OrderBook book = new OrderBook(VENUE);
  private final Pool pool;
  private final LaneFixture lanes;
  private final LaneFixture.Client client;
  private final LaneFixture.Sequencer sequencer;
  private long loggedStep;
  private boolean isDamaged;

  private StressLane(Pool pool) {
    this.pool = pool;
    lanes = new LaneFixture(pool.memory, SETTINGS);
    sequencer = lanes.new Sequencer(0, book, 64);
    sequencer.engine.activate(1);
    client = lanes.new Client(0, -1);
  }

  void sendRequest() {
    client.sendOrders(1);
  }

  void runSequencer() {
    sequencer.runDutyCycles(1);
  }

  void runGuard() {
    lanes.expireBound();
  }

  /** Returns whether the client has its response. */
  boolean pollResponse() {
    return !pollAnswers().isEmpty();
  }

  private List<Answer> pollAnswers() {
    try {
      return client.poll();
    } catch (NovaraException _) {
      isDamaged = true;
      return List.of();
    }
  }

  /**
   * Lets the one request of a sample be answered, and returns an intact lane to its pool. The
   * result is the client's response and the log's content, as in "applied, logged".
   */
  String finishSample() {
    runGuard();
    runSequencer();
    List<Answer> answers = pollAnswers();
    if (isDamaged) {
      // The client would throw in every later sample, so the lane is not reused.
      book.close();
      return "the client found an impossible response";
    }
    List<Long> loggedIds = sequencer.drainOrderIds();
    loggedStep += loggedIds.size();
    String outcome = describeResponse(answers) + ", " + describeLog(loggedIds);
    if (CORRECT_OUTCOMES.contains(outcome)) {
      pool.idleLanes.add(this);
    } else {
      // The violation would cause other outcomes in later samples of this lane.
      book.close();
    }
    return outcome;
  }

  private String describeResponse(List<Answer> answers) {
    if (answers.size() != 1 || answers.getFirst().clientOrderId() != client.lastOrderId) {
      return "no single response";
    }
    Answer answer = answers.getFirst();
    if (answer.isBusy()) {
      return "busy";
    }
    return answer.step() == loggedStep ? "applied" : "wrong step";
  }

  private String describeLog(List<Long> loggedIds) {
    if (loggedIds.isEmpty()) {
      return "not logged";
    }
    return loggedIds.equals(List.of(client.lastOrderId)) ? "logged" : "wrong request logged";
  }
}
