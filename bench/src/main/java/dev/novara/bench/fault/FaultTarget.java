package dev.novara.bench.fault;

import dev.novara.bench.fault.Fault.Action;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One process under faults that may overlap. It recovers when the last of a kind has ended. */
final class FaultTarget {
  private final String name;
  private final ProcessControl process;
  private final @Nullable Path switchFile;
  private int killCount;
  private int pauseCount;

  FaultTarget(String name, ProcessControl process, @Nullable Path switchFile) {
    this.name = name;
    this.process = process;
    this.switchFile = switchFile;
  }

  String getName() {
    return name;
  }

  /** Kills the process, and runs {@code diskDamage} before anything can restart it. */
  synchronized void killProcess(Runnable diskDamage) {
    killCount++;
    process.kill();
    diskDamage.run();
  }

  synchronized void restartProcess() {
    if (--killCount == 0) {
      process.restart();
    }
  }

  synchronized void pauseProcess() {
    pauseCount++;
    process.pause();
  }

  synchronized void resumeProcess() {
    if (--pauseCount == 0) {
      process.resume();
    }
  }

  synchronized void switchFault(Action action, int increment) {
    try (FaultSwitch faultSwitch = FaultSwitch.open(Objects.requireNonNull(switchFile, name))) {
      if (action == Action.PARTITION) {
        faultSwitch.addPartitions(increment);
      } else {
        faultSwitch.addSlowDiskFaults(increment);
      }
    }
  }
}
