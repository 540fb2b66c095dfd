package dev.novara.cli.status;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code status} reports. A null value cannot be observed from this host.
 *
 * @param problems one line for each reason why {@code health} is not {@code HEALTHY}
 * @param halted whether an operator has halted trading, which is no problem
 * @param leader the active sequencer's name
 * @param unfinalizedSteps answered steps that are not yet final
 */
public record ClusterStatus(
    Health health,
    List<String> problems,
    boolean halted,
    @Nullable String leader,
    long epoch,
    long finalStep,
    @Nullable Long unfinalizedSteps,
    List<Replica> replicas,
    List<Responder> sequencers,
    List<Responder> guards,
    List<Responder> gateways) {

  /** The overall state, and the exit code that reports it. */
  public enum Health {
    HEALTHY(0),
    /** Steps become final, but a process is down or catching up. */
    DEGRADED(1),
    /** No step can become final. */
    UNAVAILABLE(3);

    private final int exitCode;

    Health(int exitCode) {
      this.exitCode = exitCode;
    }

    public int getExitCode() {
      return exitCode;
    }
  }

  /**
   * One replica.
   *
   * @param state synced, restarted, empty, disk-full, conflicting, paused, stopped, starting or
   *     unreachable
   * @param positions null unless it answered
   */
  public record Replica(String name, String host, String state, @Nullable Positions positions) {}

  /**
   * A replica's progress.
   *
   * @param lagSteps final steps that it has not flushed
   */
  public record Positions(
      int epoch,
      long flushedStep,
      long finalStep,
      long appliedStep,
      long snapshotStep,
      long lagSteps) {}

  /**
   * A sequencer or a guard. Its figures count from the start of its process.
   *
   * @param state active, standby, lagging, running, starting, paused, stopped, unreachable or
   *     remote
   * @param counters all its counters without a label
   */
  public record Responder(
      String name,
      String host,
      String state,
      Map<String, Long> counters,
      Map<String, Long> busyByCause,
      Map<String, Long> busyByLane,
      Map<String, Long> requestsByLane) {}
}
