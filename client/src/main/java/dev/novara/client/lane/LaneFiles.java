package dev.novara.client.lane;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.novara.client.LaneClientOptions;
import dev.novara.client.LaneMemory;
import dev.novara.client.recovery.ClientState;
import dev.novara.client.recovery.StateFlusher;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.ProcessLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The locks and mappings of one client. */
public final class LaneFiles implements AutoCloseable {
  private final Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final LaneMemory memory;
  private final long generation;
  private final MappedFile stateFile;
  private final boolean isDefaultStateFile;
  private boolean hasStartedFlush;

  /** The state file, if this object has created it. */
  private final @Nullable Path newStatePath;

  public LaneFiles(Path directory, int lane, LaneClientOptions options) {
    this.directory = directory;
    try {
      LaneDirectory laneDirectory = register(LaneDirectory.openAsClient(directory));
      ControlBlock control = laneDirectory.getControl();
      generation = control.getGeneration();
      long laneAddress = laneDirectory.mapLane(lane);
      acquireLock(LaneDirectory.getLanePath(directory, lane, "lock"), "lane " + lane);
      EventFiles eventFiles = register(EventFiles.openLane(directory, lane));
      Path statePath =
          Objects.requireNonNullElse(
              options.stateFile, LaneDirectory.getLanePath(directory, lane, "state"));
      acquireStateLock(statePath);
      newStatePath = Files.exists(statePath) ? null : statePath;
      if (newStatePath != null) {
        long stateBytes = LaneMemory.getStateBytes(control.getSettings(), options);
        MappedFile.create(statePath, stateBytes, _ -> {});
        assignToDirectoryOwner(statePath);
      }
      upgradeStateFile(statePath);
      MappedFile openedFile = register(MappedFile.open(statePath, true));
      stateFile = openedFile;
      AutoCloseable closeMark = () -> ClientState.markClosed(openedFile, control);
      resources.add(closeMark);
      isDefaultStateFile = options.stateFile == null;
      memory =
          new LaneMemory(
              control,
              eventFiles,
              lane,
              laneAddress,
              stateFile.getAddress(),
              stateFile.getSizeBytes());
    } catch (RuntimeException exception) {
      close();
      throw exception;
    }
  }

  public LaneMemory getMemory() {
    return memory;
  }

  /**
   * Flushes the state file on another thread. The default one is flushed only by the first call, so
   * that a lane directory on a disk keeps no mark of the last close.
   */
  public CompletableFuture<Void> startFlush() {
    if (isDefaultStateFile && hasStartedFlush) {
      return StateFlusher.NO_FLUSH;
    }
    hasStartedFlush = true;
    return CompletableFuture.runAsync(
        stateFile.getSegment()::force,
        task -> Thread.ofPlatform().name("novara-flush").daemon().start(task));
  }

  /** Reverts the creation of the state file. Call it before {@link #close} releases its lock. */
  public void deleteNewStateFile() throws IOException {
    if (newStatePath != null) {
      Files.deleteIfExists(newStatePath);
    }
  }

  /** Returns true if the directory now holds a complete control file of another generation. */
  public boolean isDirectoryReplaced() {
    try (LaneDirectory current = LaneDirectory.openAsClient(directory)) {
      return current.getControl().getGeneration() != generation;
    } catch (NovaraException _) {
      // There is no directory to open yet, or a new client has to report why it cannot.
      return Files.exists(LaneDirectory.getControlPath(directory));
    }
  }

  @Override
  public void close() {
    CloseHelper.closeAll(resources.reversed());
    resources.clear();
  }

  private void acquireLock(Path path, String resourceName) {
    boolean isNew = !Files.exists(path);
    register(ProcessLock.acquire(path, resourceName));
    if (isNew) {
      assignToDirectoryOwner(path);
    }
  }

  /**
   * A new lock of root would be closed to the owner of a state file that was copied without one.
   */
  private void acquireStateLock(Path statePath) {
    Path lockPath = Path.of(statePath + ".lock");
    boolean isNew = !Files.exists(lockPath);
    acquireLock(lockPath, "the state file " + statePath);
    try {
      if (isNew && Files.exists(statePath)) {
        changeOwnerIfRoot(lockPath, Files.getAttribute(statePath, "unix:uid"));
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot change the owner of " + lockPath, exception);
    }
  }

  private static void changeOwnerIfRoot(Path path, Object ownerId) throws IOException {
    if (!ownerId.equals(0) && Files.getAttribute(path, "unix:uid").equals(0)) {
      Files.setAttribute(path, "unix:uid", ownerId, NOFOLLOW_LINKS);
    }
  }

  /** A new file of root in the lane directory would be closed to the clients of its owner. */
  private void assignToDirectoryOwner(Path newFile) {
    try {
      if (Files.getAttribute(newFile, "unix:uid", NOFOLLOW_LINKS).equals(0)
          && Files.isSameFile(newFile.toAbsolutePath().getParent(), directory)) {
        Files.setAttribute(
            newFile, "unix:uid", Files.getAttribute(directory, "unix:uid"), NOFOLLOW_LINKS);
      }
    } catch (IOException exception) {
      throw IoErrors.createException("cannot change the owner of " + newFile, exception);
    }
  }

  /** An upgrade replaces the file, which root must not take from its owner. */
  private static void upgradeStateFile(Path path) {
    try {
      Object ownerId = Files.getAttribute(path, "unix:uid");
      ClientState.upgradeFile(path);
      changeOwnerIfRoot(path, ownerId);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot keep the owner of " + path, exception);
    }
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.add(resource);
    return resource;
  }
}
