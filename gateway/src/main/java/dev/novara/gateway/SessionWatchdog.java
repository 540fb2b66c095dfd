package dev.novara.gateway;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;

/**
 * Takes the firms from a session thread that completes no cycle, as while its disk hangs. The
 * gateway's links stay present then, so the sequencer would refuse those firms at other gateways.
 */
final class SessionWatchdog implements Agent {
  /** The sleep between two checks. Checks are counted, so a pause of the process counts as one. */
  static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  static final int MAX_STALLED_CHECK_COUNT = 50;

  private static final System.Logger LOGGER = System.getLogger(SessionWatchdog.class.getName());

  /** Its actions run on the watchdog's thread, and must not block. */
  static final class WatchedThread {
    private final LongSupplier cycleCount;
    private final Runnable suspension;
    private final Runnable resumption;
    private long lastCycleCount;
    private long stalledCheckCount;

    WatchedThread(LongSupplier cycleCount, Runnable suspension, Runnable resumption) {
      this.cycleCount = cycleCount;
      this.suspension = suspension;
      this.resumption = resumption;
    }

    private void checkProgress() {
      long count = cycleCount.getAsLong();
      if (count != lastCycleCount) {
        if (stalledCheckCount >= MAX_STALLED_CHECK_COUNT) {
          LOGGER.log(Level.INFO, "a blocked FIX session thread serves its firms again");
          resumption.run();
        }
        lastCycleCount = count;
        stalledCheckCount = 0;
      } else if (++stalledCheckCount == MAX_STALLED_CHECK_COUNT) {
        LOGGER.log(
            Level.WARNING,
            "disconnecting the firms of a FIX session thread that is blocked, as by the disk of its cache");
        suspension.run();
      }
    }
  }

  private final List<WatchedThread> threads;

  SessionWatchdog(List<WatchedThread> threads) {
    this.threads = threads;
  }

  @Override
  public int doWork() {
    threads.forEach(WatchedThread::checkProgress);
    return 0;
  }

  @Override
  public String roleName() {
    return "fix-watchdog";
  }
}
