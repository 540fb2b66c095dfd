package dev.novara.gateway.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.gateway.log.FinalStepReader;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.feed.FeedEvent;
import dev.novara.protocol.feed.FeedRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A JVM with a small heap passes a close from the feed to the table of the cache. */
final class CloseHeapTest {
  private static final int FIRM_COUNT = 80;
  private static final int ORDERS_PER_FIRM = 25_000;
  private static final long STEP = 7;

  /** The stored form of an event has over 80 bytes, so all of them need twice the heap. */
  @Test
  void aCloseOfTwoMillionOrdersFitsIn80Megabytes(@TempDir Path directory) throws Exception {
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+UseSerialGC",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                CloseHeapTest.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
  }

  static void main() {
    var table = new CountingTable();
    var buffer = new WriteBuffer(table, Runnable::run);
    FinalStepReader reader = readClose();
    var commit = new Commit(0, 1, 0, 0, Map.of());
    byte[] record = new CommitCodec().encodeCommit(commit).getFirst();
    for (var entry = reader.pollEntry(STEP); entry != null; entry = reader.pollEntry(STEP)) {
      var cache = new FirmCache(entry.firm(), buffer);
      cache.addRecord(1, record, _ -> commit);
      cache.addStep(entry.finalStep());
    }
    buffer.startWrite();
    buffer.waitForWrite();
    assertThat(table.byteCount).isGreaterThan(80L * FIRM_COUNT * ORDERS_PER_FIRM);
  }

  private static FinalStepReader readClose() {
    var reader = new FinalStepReader(IntStream.range(0, FIRM_COUNT));
    var words = new UnsafeBuffer(new byte[FeedRecord.BYTES]);
    var event = new FeedEvent();
    event.wrap(words, 0);
    words.putLong(FeedRecord.STEP_WORD * Long.BYTES, STEP);
    for (int index = 0; index < FIRM_COUNT * ORDERS_PER_FIRM; index++) {
      words.putLong(
          FeedRecord.HEADER_WORD * Long.BYTES,
          EventBatch.NO_FIRM | (index / ORDERS_PER_FIRM) << 16 | (long) EventBatch.CANCEL << 32);
      words.putLong(FeedRecord.DETAIL_WORD * Long.BYTES, index + 1L);
      reader.onEvent(event);
    }
    reader.onProgress(STEP);
    return reader;
  }

  private static final class CountingTable implements CacheTable {
    long byteCount;

    @Override
    public byte[] findValue(byte[] key) {
      return null;
    }

    @Override
    public void readEntries(
        byte[] prefix, byte[] firstKey, int maxCount, BiConsumer<byte[], byte[]> consumer) {}

    @Override
    public void writeEntries(List<Map.Entry<byte[], byte[]>> entries) {
      entries.forEach(entry -> byteCount += entry.getValue().length);
    }

    @Override
    public void deleteEntries(byte[] prefix) {}

    @Override
    public void flushWrites() {}
  }
}
