package dev.novara.client;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE_INTERESTING;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import dev.novara.protocol.lane.SharedMemory;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.L_Result;

/**
 * Races the production lane and decision-word code on real CPUs, under the reorderings of the
 * compilers and the hardware, which the simulator lacks. Each test has two actors, to run on 2
 * CPUs.
 */
public final class LaneStress {
  private static final StressLane.Pool POOL = new StressLane.Pool(SharedMemory.DIRECT);
  private static final StressLane.Pool NON_ATOMIC_POOL = new StressLane.Pool(new NonAtomicMemory());

  private LaneStress() {}

  /** The sequencer sees a whole request or none, never the previous content of its slot. */
  @JCStressTest
  @Outcome(id = "applied, logged", expect = ACCEPTABLE, desc = "The sequencer committed.")
  @Outcome(id = "busy, not logged", expect = ACCEPTABLE, desc = "The cutoff passed the request.")
  @Outcome(expect = FORBIDDEN, desc = "The response and the log disagree.")
  @State
  public static class Publication {
    private final StressLane lane = POOL.acquireLane();

    @Actor
    public void sendRequest() {
      lane.sendRequest();
    }

    @Actor
    public void runSequencer() {
      lane.runSequencer();
    }

    @Arbiter
    public void finishSample(L_Result result) {
      result.r1 = lane.finishSample();
    }
  }

  /** The client sees a whole response or none, never the previous one of its slot. */
  @JCStressTest
  @Outcome(id = "applied, logged", expect = ACCEPTABLE, desc = "The sequencer committed.")
  @Outcome(id = "busy, not logged", expect = ACCEPTABLE, desc = "The cutoff passed the request.")
  @Outcome(expect = FORBIDDEN, desc = "The response and the log disagree.")
  @State
  public static class Response {
    private final StressLane lane = POOL.acquireLane();

    public Response() {
      lane.sendRequest();
    }

    @Actor
    public void runSequencer() {
      lane.runSequencer();
    }

    @Actor
    public void pollResponse() {
      for (int count = 0; count < 8; count++) {
        lane.pollResponse();
      }
    }

    @Arbiter
    public void finishSample(L_Result result) {
      result.r1 = lane.finishSample();
    }
  }

  /** The sequencer and a guard race for the decision word, and the client reads the winner. */
  @JCStressTest
  @Outcome(id = "applied, logged", expect = ACCEPTABLE, desc = "The sequencer committed.")
  @Outcome(id = "busy, not logged", expect = ACCEPTABLE, desc = "The cutoff passed the request.")
  @Outcome(expect = FORBIDDEN, desc = "The response and the log disagree.")
  @State
  public static class Commit {
    private final StressLane lane = POOL.acquireLane();

    public Commit() {
      lane.sendRequest();
    }

    @Actor
    public void runSequencer() {
      lane.runSequencer();
    }

    @Actor
    public void runGuardAndClient() {
      lane.runGuard();
      lane.pollResponse();
    }

    @Arbiter
    public void finishSample(L_Result result) {
      result.r1 = lane.finishSample();
    }
  }

  /**
   * {@link Commit} with a planted bug, to show that the actors overlap and the check detects it.
   * {@link StressLaneTest} forces the interleaving, which a short run on busy CPUs can miss.
   */
  @JCStressTest
  @Outcome(id = "applied, logged", expect = ACCEPTABLE, desc = "The sequencer committed.")
  @Outcome(id = "busy, not logged", expect = ACCEPTABLE, desc = "The cutoff passed the request.")
  @Outcome(
      id = {"busy, logged", "wrong step, not logged"},
      expect = ACCEPTABLE_INTERESTING,
      desc = "The response and the log disagree about the commit.")
  @Outcome(expect = FORBIDDEN, desc = "Any other violation.")
  @State
  public static class PlantedBug {
    private final StressLane lane = NON_ATOMIC_POOL.acquireLane();

    public PlantedBug() {
      lane.sendRequest();
    }

    @Actor
    public void runSequencer() {
      lane.runSequencer();
    }

    @Actor
    public void runGuardAndClient() {
      lane.runGuard();
      lane.pollResponse();
    }

    @Arbiter
    public void finishSample(L_Result result) {
      result.r1 = lane.finishSample();
    }
  }

  private static final class NonAtomicMemory extends SharedMemory {
    @Override
    public long compareAndExchange(long address, long expected, long value) {
      long found = getLongAcquire(address);
      if (found == expected) {
        putLongRelease(address, value);
      }
      return found;
    }
  }
}
