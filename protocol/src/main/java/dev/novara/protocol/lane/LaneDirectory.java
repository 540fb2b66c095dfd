package dev.novara.protocol.lane;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.KernelBootId;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.PrivateDirectories;
import dev.novara.protocol.runtime.ProcessLock;
import dev.novara.protocol.runtime.TimeNamespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.CloseHelper;

/** Creates and maps the control file and the lane files of one sequencer host. */
public final class LaneDirectory implements AutoCloseable {
  /** The content of a network lane's detached marker. That of a damaged lane is empty. */
  public static final String NETWORK_MARKER = "network\n";

  private final Path directory;
  private final List<MappedFile> files = new ArrayList<>();
  private final ControlBlock control;

  private LaneDirectory(Path directory, boolean isResponder) {
    this.directory = directory;
    Path path = getControlPath(directory);
    if (Files.notExists(path)) {
      throw new NovaraException(
          "no sequencer or guard has created the lane directory " + directory);
    }
    control =
        new ControlBlock(SharedMemory.DIRECT, map(path, isResponder, ControlBlock.SIZE_BYTES));
  }

  /** Maps the control file read-only. */
  public static LaneDirectory openAsClient(Path directory) {
    return new LaneDirectory(directory, false);
  }

  /** Maps the control file writable. Call {@link #prepare} first. */
  public static LaneDirectory openAsResponder(Path directory) {
    try (LaneDirectory existing = openAsClient(directory)) {
      existing.checkClock();
    }
    return new LaneDirectory(directory, true);
  }

  /**
   * Creates the directory unless it exists with {@code settings}; concurrent calls are safe. Files
   * from an earlier boot are replaced, because their timestamps refer to another clock. So are
   * those of an earlier format, unless a sequencer still uses them.
   */
  public static void prepare(Path directory, LaneSettings settings) {
    try {
      PrivateDirectories.createDirectories(directory);
      ProcessLock lock =
          ProcessLock.waitForLock(directory.resolve("prepare.lock"), "the lane directory");
      try (lock) {
        long bootId = KernelBootId.read();
        if (!isPrepared(directory, settings, bootId)) {
          createFiles(directory, settings, bootId);
        }
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot prepare the lane directory " + directory, exception);
    }
  }

  public static Path getControlPath(Path directory) {
    return directory.resolve("control");
  }

  /** Returns the path of the lane's file with {@code extension}; the rings are in "requests". */
  public static Path getLanePath(Path directory, int laneIndex, String extension) {
    return directory.resolve("lane-" + laneIndex + "." + extension);
  }

  /** Returns the file that exists while the sequencer of {@code seat} does not serve the lane. */
  public static Path getDetachedMarkerPath(Path directory, int laneIndex, int seat) {
    return getLanePath(directory, laneIndex, "detached-" + seat);
  }

  /** Fails if another process holds {@code seat}. A paused process keeps its seat. */
  public static ProcessLock lockSeat(Path directory, int seat) {
    return ProcessLock.acquire(
        getSeatLockPath(directory, seat), "sequencer seat " + seat + " of " + directory);
  }

  public ControlBlock getControl() {
    return control;
  }

  /** Maps one lane's rings, and returns their address. */
  public long mapLane(int laneIndex) {
    checkClock();
    LaneSettings settings = control.getSettings();
    int laneCount = settings.venue().laneCount();
    if (laneIndex < 0 || laneIndex >= laneCount) {
      throw new NovaraException(
          "the lane index must be from 0 to " + (laneCount - 1) + ", but is " + laneIndex);
    }
    for (int seat = 0; seat < settings.seatCount(); seat++) {
      Path markerPath = getDetachedMarkerPath(directory, laneIndex, seat);
      if (markerPath.toFile().length() == NETWORK_MARKER.length()) {
        throw new NovaraException(
            "lane %d belongs to a gateway, so its firms must connect over FIX or the binary protocol"
                .formatted(laneIndex));
      }
      if (Files.exists(markerPath)) {
        throw new NovaraException(
            "lane %d is detached (%s): stop what modifies its files, free space on their file system, and retry"
                .formatted(laneIndex, markerPath));
      }
    }
    return map(
        getLanePath(directory, laneIndex, "requests"), true, LaneLayout.getSizeBytes(settings));
  }

  @Override
  public void close() {
    files.forEach(MappedFile::close);
    files.clear();
  }

  /** Timestamps and cutoffs are comparable only on one clock. */
  private void checkClock() {
    long differenceNanos = TimeNamespace.readMonotonicOffsetNanos() - control.getClockOffsetNanos();
    if (differenceNanos != 0) {
      throw new NovaraException(
          "this process's monotonic clock differs by %d ns from that of the lane directory %s: run it in the time namespace of the sequencers"
              .formatted(differenceNanos, directory));
    }
  }

  private long map(Path path, boolean isWritable, long expectedBytes) {
    MappedFile file = MappedFile.open(path, isWritable);
    files.add(file);
    if (file.getSizeBytes() != expectedBytes) {
      throw new NovaraException(
          path + " has " + file.getSizeBytes() + " bytes, but must have " + expectedBytes);
    }
    return file.getAddress();
  }

  private static boolean isPrepared(Path directory, LaneSettings settings, long bootId)
      throws IOException {
    if (!Files.exists(getControlPath(directory))) {
      return false;
    }
    if (hasEarlierFormat(directory)) {
      checkSeatsAreFree(directory);
      return false;
    }
    try (LaneDirectory existing = openAsClient(directory)) {
      if (existing.control.getBootId() != bootId) {
        return false;
      }
      if (!existing.control.getSettings().equals(settings)) {
        throw new NovaraException(
            "the lane directory "
                + directory
                + " was created with "
                + existing.control.getSettings()
                + ", not "
                + settings
                + "; stop its processes and delete it");
      }
      return true;
    }
  }

  private static boolean hasEarlierFormat(Path directory) {
    try (MappedFile file = MappedFile.open(getControlPath(directory), false)) {
      return file.getSizeBytes() >= Long.BYTES
          && ControlBlock.hasEarlierFormat(SharedMemory.DIRECT, file.getAddress());
    }
  }

  private static void checkSeatsAreFree(Path directory) {
    for (int seat = 0; seat < Limits.MAX_SEATS; seat++) {
      ProcessLock lock = ProcessLock.tryAcquire(getSeatLockPath(directory, seat));
      if (lock == null) {
        throw new NovaraException(
            "a sequencer of an earlier release uses seat %d of the lane directory %s: stop all sequencers of that directory before you upgrade them"
                .formatted(seat, directory));
      }
      lock.close();
    }
  }

  private static Path getSeatLockPath(Path directory, int seat) {
    return directory.resolve("seat-" + seat + ".lock");
  }

  private static void createFiles(Path directory, LaneSettings settings, long bootId)
      throws IOException {
    int laneCount = settings.venue().laneCount();
    long laneBytes = LaneLayout.getSizeBytes(settings);
    var events = new EventSettings(settings);
    long requiredBytes =
        ControlBlock.SIZE_BYTES + laneCount * laneBytes + EventFiles.getSizeBytes(events);
    long availableBytes = MappedFile.getAvailableBytes(directory);
    if (availableBytes < requiredBytes) {
      removeIfUnused(directory);
      throw new NovaraException(
          "the lane directory "
              + directory
              + " needs "
              + requiredBytes
              + " bytes, but its file system has "
              + availableBytes
              + " available");
    }
    for (int laneIndex = 0; laneIndex < laneCount; laneIndex++) {
      MappedFile.create(getLanePath(directory, laneIndex, "requests"), laneBytes, _ -> {});
      // A first client that runs as root would create a lock that no other user can open.
      CloseHelper.close(ProcessLock.tryAcquire(getLanePath(directory, laneIndex, "lock")));
    }
    EventFiles.create(directory, events);
    long generation = new SecureRandom().nextLong();
    MappedFile.create(
        getControlPath(directory),
        ControlBlock.SIZE_BYTES,
        file ->
            ControlBlock.initialize(
                    SharedMemory.DIRECT,
                    file.getAddress(),
                    settings,
                    generation,
                    bootId,
                    System.nanoTime())
                .setClockOffsetNanos(TimeNamespace.readMonotonicOffsetNanos()));
  }

  /** Removes a directory that holds nothing but the lock of {@link #prepare}. */
  private static void removeIfUnused(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> paths = entries.toList();
      if (paths.size() == 1) {
        Files.delete(paths.getFirst());
        Files.delete(directory);
      }
    }
  }
}
