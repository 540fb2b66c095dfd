package dev.novara.protocol.lane;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.runtime.BusErrors;
import dev.novara.protocol.runtime.Counters;
import dev.novara.protocol.runtime.ResourceStack;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * Restores the size of the files that clients can write. A sequencer that accesses a truncated one
 * waits for that: see {@link BusErrors}. While the sizes are correct, it allocates nothing.
 */
public final class LaneFileRestorer implements Agent, AutoCloseable {
  /** The longest stall that a truncation causes. It is below the default election timeout. */
  public static final long POLL_INTERVAL_NANOS = 20_000_000;

  /** Files of a lane whose size this process has restored. */
  public static final String RESTORES = "lane_file_restores_total";

  private record LaneFile(Path path, FileChannel channel, long sizeBytes, AtomicCounter counter) {}

  private final ResourceStack resources = new ResourceStack();
  private final List<LaneFile> files = new ArrayList<>();
  private final ByteBuffer zeroByte = ByteBuffer.allocate(1);

  public LaneFileRestorer(Path directory, LaneSettings settings, Counters counters) {
    long requestBytes = LaneLayout.getSizeBytes(settings);
    long eventBytes = EventFiles.readLaneFileBytes(directory);
    resources.closeOnFailure(
        () -> {
          for (int lane = 0; lane < settings.venue().laneCount(); lane++) {
            AtomicCounter counter = counters.getCounter(RESTORES, "lane", lane);
            openFile(LaneDirectory.getLanePath(directory, lane, "requests"), requestBytes, counter);
            openFile(LaneDirectory.getLanePath(directory, lane, "events"), eventBytes, counter);
          }
        });
  }

  /** Checks every file once. Returns 0, so that a client cannot keep this agent from sleeping. */
  @Override
  public int doWork() {
    for (int index = 0; index < files.size(); index++) {
      restoreSize(files.get(index));
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "lane-files";
  }

  @Override
  public void close() {
    resources.close();
  }

  private void openFile(Path path, long sizeBytes, AtomicCounter counter) {
    try {
      FileChannel channel = resources.add(FileChannel.open(path, StandardOpenOption.WRITE));
      files.add(new LaneFile(path, channel, sizeBytes, counter));
    } catch (IOException exception) {
      throw IoErrors.createException("cannot open " + path, exception);
    }
  }

  private void restoreSize(LaneFile file) {
    try {
      long foundBytes = file.channel.size();
      if (foundBytes == file.sizeBytes) {
        return;
      }
      if (foundBytes < file.sizeBytes) {
        file.channel.write(zeroByte.clear(), file.sizeBytes - 1);
      } else {
        file.channel.truncate(file.sizeBytes);
      }
      if (file.counter.incrementRelease() == 0) {
        System.getLogger(LaneFileRestorer.class.getName())
            .log(
                Level.WARNING,
                "restored %s from %d to %d bytes; %s counts repeats"
                    .formatted(file.path, foundBytes, file.sizeBytes, RESTORES));
      }
    } catch (IOException _) {
      // The file system is full. The guard must keep running, and the next poll tries again.
    }
  }
}
