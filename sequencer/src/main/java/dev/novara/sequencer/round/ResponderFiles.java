package dev.novara.sequencer.round;

import dev.novara.platform.grant.LaneGrants;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.lane.CommitTrace;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Opens the files that sequencers and guards both use, as the cluster file describes them. */
public final class ResponderFiles {
  private ResponderFiles() {}

  /** Creates the lane directory if this is its first responder, and maps its control file. */
  public static LaneDirectory openLanes(ClusterConfig config, String host, Path directory) {
    var settings =
        new LaneSettings(
            config.venue(),
            config.getSeatCount(host, directory),
            config.boundNanos(),
            config.finalityBoundNanos(),
            LaneSettings.chooseRingCapacity(config.boundNanos()));
    LaneDirectory.prepare(directory, settings);
    LaneGrants.closeInvalidGrants(config.keyDirectory(), directory, config.venue().laneCount());
    return LaneDirectory.openAsResponder(directory);
  }

  /** Returns null unless the cluster file asks for commit traces. */
  public static @Nullable CommitTrace createTrace(ClusterConfig config, String processName) {
    Path directory = config.commitTraceDirectory();
    return directory == null
        ? null
        : CommitTrace.create(directory, processName, config.boundNanos());
  }
}
