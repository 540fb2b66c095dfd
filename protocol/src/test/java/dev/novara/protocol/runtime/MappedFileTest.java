package dev.novara.protocol.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uses a tmpfs, as a lane directory does. */
class MappedFileTest {
  private static final int PAGE_BYTES = 4096;
  private static final int PAGE_COUNT = 4096;
  private static final int MINOR_FAULTS_FIELD_INDEX = 7;

  private Path directory;
  private Path path;

  @BeforeEach
  void createFile() throws IOException {
    directory = Files.createTempDirectory(Path.of("/dev/shm"), "novara-test-");
    path = directory.resolve("file");
    MappedFile.create(path, PAGE_COUNT * PAGE_BYTES, _ -> {});
  }

  @AfterEach
  void deleteFile() {
    IoUtil.delete(directory.toFile(), false);
  }

  @Test
  void hasNoHoleForWhichAFullFileSystemWouldRaiseSigbus() throws IOException {
    Process stat = new ProcessBuilder("stat", "--format=%b", path.toString()).start();
    String blockCount = new String(stat.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(512 * Long.parseLong(blockCount.strip())).isGreaterThanOrEqualTo(Files.size(path));
  }

  @Test
  void firstStoreToEachPageCausesNoPageFault() throws IOException {
    try (MappedFile file = MappedFile.open(path, true)) {
      file.getSegment().set(JAVA_LONG, 0, 1);
      long initialFaultCount = readMinorFaultCount();
      for (long page = 1; page < PAGE_COUNT; page++) {
        file.getSegment().set(JAVA_LONG, page * PAGE_BYTES, 1);
      }

      // The JVM's own allocations may fault.
      assertThat(readMinorFaultCount() - initialFaultCount).isLessThan(PAGE_COUNT / 32);
    }
  }

  private static long readMinorFaultCount() throws IOException {
    String text = Files.readString(Path.of("/proc/thread-self/stat"));
    return Long.parseLong(
        text.substring(text.lastIndexOf(')') + 2).split(" ", -1)[MINOR_FAULTS_FIELD_INDEX]);
  }
}
