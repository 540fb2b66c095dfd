package dev.novara.simulator;

import dev.novara.protocol.lane.SharedMemory;
import dev.novara.replica.storage.disk.DiskFailureException;
import dev.novara.replica.storage.disk.DiskFullException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * One run of a program, from its start to its exit. Each of its agents represents a thread, which
 * can be suspended at any clock read, shared-memory access, disk write or network send.
 */
final class SimulatedProcess implements NanoClock {
  static final long SPINNING_NANOS = 60_000;
  static final long POLLING_NANOS = 200_000;
  static final long SLEEPING_NANOS = 1_000_000;

  /** Preemption weights. Idle agents only read, so writes are preempted more often. */
  static final int READ_WEIGHT = 1;

  static final int WRITE_WEIGHT = 16;

  private static final long BUSY_NANOS = 30_000;
  private static final long CLOCK_READ_NANOS = 5;

  private final Environment environment;
  private final Scheduler scheduler;
  private final String name;
  private final Host host;
  private final SharedMemory memory = new PreemptibleMemory(this, () -> 0);
  private final List<AgentTask> tasks = new ArrayList<>();
  private final List<AgentTask> pausedTasks = new ArrayList<>();
  private final List<Runnable> exitActions = new ArrayList<>();
  private Runnable suspensionListener = () -> {};
  private boolean isAlive = true;
  private boolean isPaused;
  private long weightUntilPreemption;

  SimulatedProcess(Environment environment, String name, Host host) {
    this.environment = environment;
    this.name = name;
    this.host = host;
    scheduler = environment.scheduler();
    drawNextPreemption();
  }

  String getName() {
    return name;
  }

  Host getHost() {
    return host;
  }

  SharedMemory getMemory() {
    return memory;
  }

  boolean isAlive() {
    return isAlive;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Returns whether a thread is stopped in the middle of a duty cycle. */
  boolean isSuspended() {
    for (AgentTask task : tasks) {
      if (task.isSuspended()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long nanoTime() {
    scheduler.advanceClock(CLOCK_READ_NANOS);
    long nowNanos = host.getNowNanos();
    reachPreemptionPoint(READ_WEIGHT);
    return nowNanos;
  }

  /** Runs {@code main} once on a thread of this process. */
  void startMain(Runnable main) {
    startDutyCycle(
        () -> {
          main.run();
          return -1;
        },
        0);
  }

  /** Starts a thread that repeats {@code agent}, and idles for at most {@code idleNanos}. */
  void startAgent(Agent agent, long idleNanos) {
    startAgent(agent, () -> idleNanos);
  }

  void startAgent(Agent agent, LongSupplier idleNanos) {
    addTask(() -> runAgent(agent), idleNanos);
  }

  static int runAgent(Agent agent) {
    try {
      return agent.doWork();
    } catch (RuntimeException exception) {
      throw exception;
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Sets an action that runs before a thread is suspended in the middle of a duty cycle. */
  void setSuspensionListener(Runnable listener) {
    suspensionListener = listener;
  }

  /** Registers what the kernel does when the process ends. */
  void addExitAction(Runnable action) {
    exitActions.add(action);
  }

  void setPaused(boolean shouldPause) {
    isPaused = shouldPause;
    if (!isPaused) {
      pausedTasks.forEach(task -> scheduler.schedule(task, environment.drawNanos(BUSY_NANOS)));
      pausedTasks.clear();
    }
  }

  void kill() {
    if (isAlive) {
      isAlive = false;
      tasks.forEach(scheduler::abortTask);
      exitActions.reversed().forEach(Runnable::run);
      exitActions.clear();
    }
  }

  /** Makes the next preemption occur at the access that exceeds {@code weight} in total. */
  void preemptAfter(int weight) {
    weightUntilPreemption = weight;
  }

  void reachPreemptionPoint(int weight) {
    weightUntilPreemption -= weight;
    if (!isAlive) {
      throw new Scheduler.AbortError();
    }
    if (weightUntilPreemption < 0) {
      drawNextPreemption();
      environment.coverage().increment(Coverage.Event.PREEMPTIONS);
      block(environment.drawNanos(environment.profile().maxPreemptionNanos()));
    }
  }

  /** Blocks the calling thread. Has no effect in a call from the test script or a checker. */
  void block(long durationNanos) {
    if (!isAlive) {
      throw new Scheduler.AbortError();
    }
    if (isCurrent()) {
      suspensionListener.run();
      scheduler.suspendCurrentTask(durationNanos);
    }
  }

  /** Returns whether the caller is a thread of this process. */
  boolean isCurrent() {
    return scheduler.getCurrentTask() instanceof AgentTask task && task.getProcess() == this;
  }

  private void drawNextPreemption() {
    weightUntilPreemption =
        environment.random().nextLong(environment.profile().maxPreemptionWeight());
  }

  /** Starts a thread that repeats {@code dutyCycle} until it returns a negative work count. */
  void startDutyCycle(IntSupplier dutyCycle, long idleNanos) {
    addTask(dutyCycle, () -> idleNanos);
  }

  void startDutyCycle(IntSupplier dutyCycle, LongSupplier idleNanos) {
    addTask(dutyCycle, idleNanos);
  }

  private void addTask(IntSupplier dutyCycle, LongSupplier idleNanos) {
    var task = new AgentTask(dutyCycle, idleNanos);
    tasks.add(task);
    scheduler.schedule(task, environment.drawNanos(BUSY_NANOS));
  }

  private final class AgentTask extends Scheduler.Task {
    private final IntSupplier dutyCycle;
    private final LongSupplier idleNanos;

    AgentTask(IntSupplier dutyCycle, LongSupplier idleNanos) {
      this.dutyCycle = dutyCycle;
      this.idleNanos = idleNanos;
    }

    SimulatedProcess getProcess() {
      return SimulatedProcess.this;
    }

    @Override
    boolean tryStart() {
      if (isAlive && isPaused) {
        pausedTasks.add(this);
      }
      return isAlive && !isPaused;
    }

    @Override
    void run() {
      try {
        int workCount = dutyCycle.getAsInt();
        if (workCount >= 0) {
          scheduler.schedule(
              this, environment.drawNanos(workCount > 0 ? BUSY_NANOS : idleNanos.getAsLong()));
        }
      } catch (DiskFailureException | DiskFullException failure) {
        if (!host.hasDiskFault()) {
          throw new Violation(Violation.Kind.EXCEPTION, name + " threw " + failure, failure);
        }
        environment.trace(name + " halts: " + failure);
        kill();
      } catch (RuntimeException exception) {
        throw new Violation(Violation.Kind.EXCEPTION, name + " threw " + exception, exception);
      }
    }
  }
}
