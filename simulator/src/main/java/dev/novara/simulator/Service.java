package dev.novara.simulator;

import dev.novara.consensus.EventLog;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A program and its supervisor, which restarts it soon after any exit unless it is disabled. */
abstract class Service {
  private static final long MAX_RESTART_DELAY_NANOS = 2_000_000;
  private static final int MAX_WEIGHT_UNTIL_FAULT = 400;
  private static final Map<String, Coverage.Event> EVENTS_BY_MESSAGE_PREFIX =
      Map.of(
          "truncating",
          Coverage.Event.LOG_TRUNCATIONS,
          "catching up",
          Coverage.Event.PEER_CATCH_UPS,
          "installing",
          Coverage.Event.SNAPSHOT_INSTALLS,
          "the log now starts",
          Coverage.Event.BACKFILLS,
          "synced",
          Coverage.Event.REPLICA_SYNCS,
          "the log is damaged",
          Coverage.Event.DAMAGED_LOGS,
          "not voting in epoch",
          Coverage.Event.REFUSED_DISKS,
          "rebuilding",
          Coverage.Event.BOOK_REBUILDS);

  final Environment environment;
  private final SimulatedNetwork network;
  private final String name;
  private @Nullable SimulatedProcess process;
  private int disableCount;
  private boolean isReady;
  private String waitMessage = "";

  Service(Environment environment, SimulatedNetwork network, String name) {
    this.environment = environment;
    this.network = network;
    this.name = name;
  }

  abstract Host getHost();

  /** Constructs the production objects and starts their agents, on the process's main thread. */
  abstract void runMain(SimulatedProcess newProcess);

  /** Describes a ready process, for the report of a timeout. */
  abstract String describeState();

  final String getName() {
    return name;
  }

  /** Returns the running process, or null. */
  final @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Returns whether a process runs and has finished its start-up. It may be paused. */
  final boolean isReady() {
    return isReady;
  }

  final boolean isRunning() {
    return isReady && process != null && !process.isPaused();
  }

  /** Kills the process. It restarts after as many calls of {@link #enable}. */
  final void disable() {
    disableCount++;
    kill();
  }

  /** Ends the process at the end of a run. */
  final void stop() {
    if (process != null) {
      process.kill();
    }
  }

  final void enable() {
    disableCount--;
    start();
  }

  final void kill() {
    if (process != null) {
      environment
          .coverage()
          .add(Coverage.Event.KILLS_INSIDE_A_DUTY_CYCLE, process.isSuspended() ? 1 : 0);
      process.kill();
    }
  }

  /**
   * Runs the cluster until this process stops in the middle of a duty cycle, where a fault can be
   * injected.
   */
  final void runUntilSuspended() {
    if (process != null) {
      process.preemptAfter(environment.random().nextInt(MAX_WEIGHT_UNTIL_FAULT));
      environment.scheduler().runUntil(process::isSuspended, Profile.MILLISECOND);
    }
  }

  final void setPaused(boolean shouldPause) {
    if (process != null) {
      environment.trace(name + (shouldPause ? " pauses" : " resumes"));
      process.setPaused(shouldPause);
    }
  }

  final void start() {
    if (process != null || disableCount > 0 || !getHost().isPowered()) {
      return;
    }
    environment.trace(name + " starts on host " + getHost().getIndex());
    var newProcess = new SimulatedProcess(environment, name, getHost());
    process = newProcess;
    newProcess.addExitAction(this::onExit);
    newProcess.startMain(
        () -> {
          runMain(newProcess);
          isReady = true;
        });
  }

  final Network createNetwork(SimulatedProcess owner, Principal principal) {
    return new NetworkEndpoint(environment, network, owner, principal);
  }

  /** Returns a log that traces the process's state changes and counts the rare ones. */
  final EventLog createEventLog() {
    return (format, arguments) -> {
      EVENTS_BY_MESSAGE_PREFIX.forEach(
          (prefix, event) -> environment.coverage().add(event, format.startsWith(prefix) ? 1 : 0));
      if (format.startsWith("waiting because")) {
        waitMessage = format.formatted(arguments);
      }
      if (environment.traceSink() != null) {
        environment.trace(name + ": " + format.formatted(arguments));
      }
    };
  }

  /**
   * Returns whether the process's last explanation of an outage names the superseding steps of
   * {@code replica}.
   */
  final boolean isWaitingBecauseOf(Service replica) {
    return waitMessage.contains(replica.name + ": it has the steps of a later restore");
  }

  private void onExit() {
    waitMessage = "";
    environment.trace(name + " exits");
    process = null;
    isReady = false;
    environment
        .scheduler()
        .scheduleAction(environment.drawNanos(MAX_RESTART_DELAY_NANOS), this::start);
  }
}
