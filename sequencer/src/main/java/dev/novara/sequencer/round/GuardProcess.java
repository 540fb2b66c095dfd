package dev.novara.sequencer.round;

import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.CpuAffinity;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.runtime.IdleMode;
import dev.novara.protocol.runtime.ProcessLock;
import dev.novara.sequencer.lanefile.LaneFileResizer;
import java.nio.file.Path;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;

/** A running guard, with its lock, mappings and threads. */
public final class GuardProcess implements AutoCloseable {
  private final AgentThreads threads = new AgentThreads();
  private final ProcessLock lock;
  private final LaneDirectory lanes;

  private GuardProcess(ClusterConfig config, int index) {
    ClusterConfig.Guard settings = config.guards().get(index);
    Path directory = settings.laneDirectory();
    int slot = config.getGuardSlot(index);
    String name = "guard" + index;
    lanes = ResponderFiles.openLanes(config, settings.host(), directory);
    lock = ProcessLock.acquire(directory.resolve("guard-" + slot + ".lock"), name);
    Counters counters = Counters.create(config.getCountersPath(name));
    counters.getCounter("lane_directory_id").setRelease(lanes.getControl().getGeneration());
    CommitTrace trace = ResponderFiles.createTrace(config, name);
    RoundWarmUp.runGuard();
    var guard = new Guard(lanes.getControl(), slot, SystemNanoClock.INSTANCE, counters, trace);
    if (config.isFreezeForecastEnabled() && config.idleMode() == IdleMode.SPIN) {
      guard.enableForecast(new FreezeForecast(lanes.getControl(), slot));
    }
    threads.start(guard, config.idleMode().createIdleStrategy(), settings.cpu());
    threads.start(
        new LaneFileResizer(directory, lanes.getControl()),
        new SleepingMillisIdleStrategy(LaneFileResizer.INTERVAL_MILLIS),
        CpuAffinity.UNPINNED);
    counters.markReady();
  }

  public static GuardProcess start(ClusterConfig config, int index) {
    return new GuardProcess(config, index);
  }

  @Override
  public void close() {
    threads.close();
    lanes.close();
    lock.close();
  }
}
