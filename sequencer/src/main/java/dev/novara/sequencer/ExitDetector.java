package dev.novara.sequencer;

import dev.novara.platform.process.Counters;
import dev.novara.platform.process.ProcessMonitor;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.sequencer.replication.ReplicationAgent;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Detects the exit of the sequencer that the decision word names. It maps no lane file. */
final class ExitDetector implements AutoCloseable {
  private final ControlBlock control;
  private final IntFunction<Path> countersPathOfSeat;
  private int watchedEpoch;
  private @Nullable ProcessMonitor replicationThread;

  ExitDetector(ControlBlock control, IntFunction<Path> countersPathOfSeat) {
    this.control = control;
    this.countersPathOfSeat = countersPathOfSeat;
  }

  /** Returns the epoch of a sequencer that has exited, once, and otherwise 0. */
  int pollExitedEpoch() {
    int seat = DecisionWord.getSeat(control.readNotification());
    int epoch = seat == DecisionWord.NO_SEAT ? watchedEpoch : control.readSeatEpoch(seat);
    if (epoch != watchedEpoch) {
      watchedEpoch = epoch;
      close();
      replicationThread = openThreadMonitor(seat);
    }
    if (replicationThread == null || !replicationThread.hasExited()) {
      return 0;
    }
    close();
    return watchedEpoch;
  }

  /** Returns null if the process is not visible from here. The replicas' detection then applies. */
  private @Nullable ProcessMonitor openThreadMonitor(int seat) {
    try {
      Counters.Snapshot counters = Counters.read(countersPathOfSeat.apply(seat));
      return counters
          .findProcess()
          .flatMap(_ -> ProcessMonitor.openThread(counters.processId(), ReplicationAgent.ROLE_NAME))
          .orElse(null);
    } catch (NovaraException _) {
      return null;
    }
  }

  @Override
  public void close() {
    CloseHelper.close(replicationThread);
    replicationThread = null;
  }
}
