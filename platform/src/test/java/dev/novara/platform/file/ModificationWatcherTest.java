package dev.novara.platform.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ModificationWatcherTest {
  private final ModificationWatcher watcher = new ModificationWatcher();

  @TempDir private Path directory;

  @AfterEach
  void closeWatcher() {
    watcher.close();
  }

  /** The kernel merges only consecutive equal events, and by default queues 16,384. */
  @Test
  void floodOnTwoFilesNeitherNamesNorHidesAThird() throws IOException {
    try (FileChannel first = createFile("first");
        FileChannel second = createFile("second");
        FileChannel third = createFile("third")) {
      int firstId = watcher.watchFile(directory.resolve("first"));
      int secondId = watcher.watchFile(directory.resolve("second"));
      int thirdId = watcher.watchFile(directory.resolve("third"));

      for (boolean writesThird : new boolean[] {false, true, false}) {
        for (int count = 0; count < 20_000; count++) {
          writeByte(first);
          writeByte(second);
        }
        if (writesThird) {
          writeByte(third);
        }

        assertThat(drainEvents())
            .isEqualTo(
                writesThird ? Set.of(firstId, secondId, thirdId) : Set.of(firstId, secondId));
      }
    }
  }

  @Test
  void keepsWatchingADeletedFile() throws IOException {
    try (FileChannel file = createFile("file")) {
      int fileId = watcher.watchFile(directory.resolve("file"));
      Files.delete(directory.resolve("file"));
      assertThat(drainEvents()).isEmpty();

      for (int count = 0; count < 3; count++) {
        writeByte(file);
        assertThat(drainEvents()).containsExactly(fileId);
      }
    }
  }

  private FileChannel createFile(String name) throws IOException {
    return FileChannel.open(directory.resolve(name), CREATE, WRITE);
  }

  private static void writeByte(FileChannel file) throws IOException {
    file.write(ByteBuffer.allocate(1), 0);
  }

  private Set<Integer> drainEvents() {
    var fileIds = new HashSet<Integer>();
    while (watcher.pollEvents(0, fileIds::add) > 0) {}
    return fileIds;
  }
}
