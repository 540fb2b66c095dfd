package dev.novara.sequencer.lanefile;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.platform.file.DetachableMapping;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import java.io.File;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;

/**
 * Restores, in a guard's process, the size of a lane file that no sequencer has repaired. A thread
 * that faults on it reaches no safepoint, so a collection can stop that sequencer's own repair. It
 * allocates nothing while the sizes are right.
 */
public final class LaneFileResizer implements Agent {
  /** A file is resized if two consecutive cycles find it too short. */
  public static final long INTERVAL_MILLIS = 500;

  private static final class WatchedFile {
    final File file;
    final long sizeBytes;
    final File[] detachedMarkers;
    boolean wasShort;

    WatchedFile(Path path, long sizeBytes, File[] detachedMarkers) {
      file = path.toFile();
      this.sizeBytes = sizeBytes;
      this.detachedMarkers = detachedMarkers;
    }

    /** A sequencer that has detached the lane runs, and restores the size by its own schedule. */
    boolean isShortAndAttached() {
      boolean isShort = file.length() < sizeBytes && file.exists();
      for (int seat = 0; seat < detachedMarkers.length && isShort; seat++) {
        isShort = !detachedMarkers[seat].exists();
      }
      return isShort;
    }
  }

  private final Path directory;
  private final long generation;
  private final List<WatchedFile> files = new ArrayList<>();

  public LaneFileResizer(Path directory, ControlBlock control) {
    this.directory = directory;
    generation = control.getGeneration();
    LaneSettings settings = control.getSettings();
    long requestBytes = LaneLayout.getSizeBytes(settings);
    long eventBytes = EventFiles.readLaneFileBytes(directory);
    for (int lane = 0; lane < settings.venue().laneCount(); lane++) {
      int laneIndex = lane;
      File[] markers =
          IntStream.range(0, settings.seatCount())
              .mapToObj(
                  seat -> LaneDirectory.getDetachedMarkerPath(directory, laneIndex, seat).toFile())
              .toArray(File[]::new);
      files.add(
          new WatchedFile(
              LaneDirectory.getLanePath(directory, lane, "requests"), requestBytes, markers));
      files.add(
          new WatchedFile(
              LaneDirectory.getLanePath(directory, lane, "events"), eventBytes, markers));
    }
  }

  @Override
  public int doWork() {
    for (int index = 0; index < files.size(); index++) {
      WatchedFile watched = files.get(index);
      boolean isShort = watched.isShortAndAttached();
      if (isShort && watched.wasShort) {
        restoreSize(watched);
      }
      watched.wasShort = isShort && !watched.wasShort;
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "lane-resizer";
  }

  /** The files of a directory that was created again can have other sizes. */
  private void restoreSize(WatchedFile watched) {
    try (LaneDirectory current = LaneDirectory.openAsClient(directory);
        FileChannel channel = FileChannel.open(watched.file.toPath(), WRITE, NOFOLLOW_LINKS)) {
      if (current.getControl().getGeneration() == generation) {
        DetachableMapping.restoreSize(channel, watched.sizeBytes);
      }
    } catch (IOException | NovaraException exception) {
      System.getLogger(LaneFileResizer.class.getName())
          .log(Level.DEBUG, "cannot restore the size of " + watched.file + ": " + exception);
    }
  }
}
