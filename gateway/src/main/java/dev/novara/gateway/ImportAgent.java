package dev.novara.gateway;

import dev.novara.gateway.log.ReplicaQueries;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.gateway.upgrade.OldStore;
import dev.novara.gateway.upgrade.StoreImport;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Imports the store that an earlier release has left in a gateway's directory, and then renames it.
 */
final class ImportAgent implements Agent {
  private static final System.Logger LOGGER = System.getLogger(ImportAgent.class.getName());
  private static final String MARKER_FILE_NAME = "imported";
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final ClusterConfig config;
  private final int index;
  private final Path directory;
  private final OldStore store;
  private final SessionContext context;
  private final Listener listener;

  /** The firms that {@link #listener} knows as waiting, or null before its first call. */
  private @Nullable Set<Integer> waitingFirms;

  /** Is null once it is complete. */
  private @Nullable StoreImport storeImport;

  /**
   * Is called on this agent's thread whenever nothing is left but firms that binary clients hold.
   */
  interface Listener {
    /** {@code importedFirms} are those since the last call. */
    void onProgress(Set<Integer> importedFirms, Set<Integer> waitingFirms);
  }

  ImportAgent(
      ClusterConfig config,
      int index,
      SessionContext context,
      ReplicaQueries queries,
      Listener listener) {
    this.config = config;
    this.index = index;
    this.context = context;
    this.listener = listener;
    directory = getStoreDirectory(config.gateways().get(index));
    store =
        new OldStore(
            directory,
            KeyDirectory.open(config.keyDirectory()).getClusterId(),
            directory.resolveSibling("commit-marker"),
            config.countersDirectory().resolve("gateway" + index + ".commit-marker"));
    storeImport =
        new StoreImport(
            store,
            config.venue().laneCount(),
            this::isImportedLane,
            context,
            queries::findControlState);
    LOGGER.log(
        System.Logger.Level.INFO,
        "importing " + directory + "; FIX logons wait until that is complete");
  }

  static Path getStoreDirectory(ClusterConfig.Gateway gateway) {
    return gateway.directory().resolve("store");
  }

  static boolean needsImport(Path storeDirectory) {
    return !Files.notExists(storeDirectory)
        && !Files.exists(storeDirectory.resolve(MARKER_FILE_NAME));
  }

  /**
   * Returns the store's path afterwards. A mount point cannot be renamed, and gets a marker file.
   */
  static Path markImported(Path storeDirectory, Path newDirectory) throws IOException {
    try {
      AtomicFiles.renameDurably(storeDirectory, newDirectory);
      return newDirectory;
    } catch (FileSystemException exception) {
      LOGGER.log(System.Logger.Level.WARNING, "cannot rename the store: " + exception.getMessage());
      AtomicFiles.replaceDurably(
          storeDirectory.resolve(MARKER_FILE_NAME), file -> Files.writeString(file, ""));
      return storeDirectory;
    }
  }

  @Override
  public int doWork() throws IOException {
    StoreImport current = storeImport;
    if (current == null) {
      LockSupport.parkNanos(IDLE_NANOS);
      return 0;
    }
    if (!current.isComplete()) {
      Set<Integer> firms = current.findWaitingFirms();
      if (firms != null && !firms.equals(waitingFirms)) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "serving FIX without the firms "
                + new TreeSet<>(firms)
                + ", whose import waits until their binary clients disconnect");
        reportProgress(current, firms);
      }
      return current.poll();
    }
    onClose();
    Path newDirectory = directory.resolveSibling("store.imported-" + System.currentTimeMillis());
    LOGGER.log(
        System.Logger.Level.INFO,
        "the log has the %d firms of the store, which is now %s"
            .formatted(current.getFirms().size(), markImported(directory, newDirectory)));
    reportProgress(current, Set.of());
    return 1;
  }

  @Override
  public void onClose() {
    if (storeImport != null) {
      storeImport = null;
      context.log().close();
      store.close();
    }
  }

  @Override
  public String roleName() {
    return "fix-import";
  }

  private void reportProgress(StoreImport current, Set<Integer> newWaitingFirms) {
    var importedFirms = new HashSet<>(Objects.requireNonNullElse(waitingFirms, current.getFirms()));
    importedFirms.removeAll(newWaitingFirms);
    waitingFirms = newWaitingFirms;
    listener.onProgress(importedFirms, newWaitingFirms);
  }

  /** A lane that has moved to another gateway has its sessions in that gateway's store. */
  private boolean isImportedLane(int lane, boolean isReleased) {
    boolean isNamed = config.gateways().get(index).lanes().contains(lane);
    boolean hasOtherGateway =
        config.gateways().stream().filter(gateway -> gateway.lanes().contains(lane)).count()
            > (isNamed ? 1 : 0);
    boolean isImported =
        isNamed ? !(isReleased && hasOtherGateway) : hasOtherGateway && !isReleased;
    if (!isImported) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "skipping lane " + lane + " of the store, which this gateway has given up");
    }
    return isImported;
  }
}
