package dev.novara.gateway.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sleepycat.je.DbInternal;
import com.sleepycat.je.Environment;
import com.sleepycat.je.LogWriteException;
import com.sleepycat.je.dbi.EnvironmentImpl;
import com.sleepycat.je.log.FileManager;
import com.sleepycat.je.utilint.TestHookAdapter;
import dev.novara.gateway.InProcessFirm;
import dev.novara.gateway.store.Store.Table;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of a durable commit that Berkeley DB leaves out. */
final class StoreDurabilityTest {
  private static final int LOG_FILE_BYTES = 10_000_000;

  @TempDir private Path directory;
  private Path storeDirectory;

  @BeforeEach
  void createStoreDirectory() throws IOException {
    storeDirectory = Files.createDirectory(directory.resolve("store")).toRealPath();
  }

  @Test
  void theEntriesOfTheDirectoryAndOfEachLogFileAreFlushed() throws Exception {
    assertThat(
            recordFlushedPaths(
                () -> {
                  openStore().close();
                  return null;
                }))
        .contains(directory.toRealPath());
    try (Store store = openStore()) {
      commitValue(store, LOG_FILE_BYTES / 2);
      assertThat(recordFlushedPaths(() -> commitValue(store, 1))).doesNotContain(storeDirectory);
      assertThat(recordFlushedPaths(() -> commitValue(store, LOG_FILE_BYTES / 2)))
          .contains(storeDirectory);
    }
  }

  /** Another one may support no {@code fsync}, and root may write to its directories. */
  @Test
  void aStartFlushesNoDirectoryOfAnotherFileSystem() throws Exception {
    Path mountPoint = Path.of("/dev/shm").toRealPath();
    storeDirectory = Files.createTempDirectory(mountPoint, "novara-store");
    try {
      assertThat(
              recordFlushedPaths(
                  () -> {
                    openStore().close();
                    return null;
                  }))
          .contains(mountPoint)
          .doesNotContain(mountPoint.getParent());
    } finally {
      IoUtil.delete(storeDirectory.toFile(), false);
    }
  }

  @Test
  void aStartEvictsThePagesThatAnEarlierProcessCached() throws Exception {
    assumeThat(Files.getFileStore(directory).type()).isNotIn("tmpfs", "ramfs");
    try (Store store = openStore()) {
      commitValue(store, LOG_FILE_BYTES * 9 / 10);
      commitValue(store, LOG_FILE_BYTES / 2);
    }
    assertThat(isCached(storeDirectory.resolve("00000000.jdb"))).isTrue();
    openStore().close();
    assertThat(isCached(storeDirectory.resolve("00000000.jdb"))).isFalse();
  }

  /** Linux reports a failed write to only one of the threads that flush a descriptor. */
  @Test
  void aCommitFailsIfTheFlushOfAnotherThreadHasFailedMeanwhile() throws Exception {
    Store store = openStore();
    try {
      EnvironmentImpl internals;
      try (var environment =
          new Environment(storeDirectory.toFile(), Store.createEnvironmentConfig())) {
        internals = DbInternal.getNonNullEnvImpl(environment);
      }
      internals
          .getLogManager()
          .setFlushLogHook(
              new TestHookAdapter<>() {
                @Override
                public void doHook() {
                  internals.invalidate(new LogWriteException(internals, "injected flush failure"));
                }
              });
      var isReleased = new AtomicBoolean();
      store.putValue(Table.LOG_MARKER, 0, 0L, 1L);

      assertThatThrownBy(() -> store.commit(() -> isReleased.set(true)).join())
          .hasMessageContaining("injected flush failure");
      assertThat(isReleased).isFalse();
    } finally {
      CloseHelper.quietClose(store);
    }
  }

  /**
   * The fake disk fails each write. A write to the page cache succeeds, and so does the commit's
   * flush, as if another thread had received the error and not yet invalidated the environment.
   */
  @Test
  void aCommitFailsIfAnotherThreadHasConsumedTheErrorOfItsFlush() throws Exception {
    var isDiskFailing = new AtomicBoolean();
    FileManager.FileFactory defaultFactory = FileManager.fileFactory;
    FileManager.fileFactory =
        (_, name, mode) ->
            new RandomAccessFile(name, mode) {
              @Override
              public void write(byte[] bytes, int offset, int length) throws IOException {
                super.write(bytes, offset, length);
                if (isDiskFailing.get() && !mode.equals("rw")) {
                  throw new IOException("injected write failure");
                }
              }
            };
    Store store = null;
    try {
      store = openStore();
      commitValue(store, 1);
      isDiskFailing.set(true);
      var isReleased = new AtomicBoolean();
      store.putValue(Table.LOG_MARKER, 0, 0L, 1L);

      assertThatThrownBy(store.commit(() -> isReleased.set(true))::join)
          .hasMessageContaining("injected write failure");
      assertThat(isReleased).isFalse();
    } finally {
      FileManager.fileFactory = defaultFactory;
      CloseHelper.quietClose(store);
    }
  }

  private Store openStore() {
    return new Store(
        storeDirectory,
        InProcessFirm.CLUSTER_ID,
        directory.resolve("disk-marker"),
        directory.resolve("memory-marker"));
  }

  private List<Path> recordFlushedPaths(Callable<?> action) throws Exception {
    Path file = directory.resolve("flushes.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.call();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }

  private static Void commitValue(Store store, int byteCount) throws IOException {
    store.putValue(Table.HISTORY_RING, 9, (long) byteCount, "a".repeat(byteCount));
    return store.commit(() -> {}).join();
  }

  private static boolean isCached(Path file) throws IOException {
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).isLoaded();
    }
  }
}
