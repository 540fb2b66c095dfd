package dev.novara.cli.doctor;

import dev.novara.protocol.NovaraException;
import dev.novara.replica.storage.disk.Disk;
import dev.novara.replica.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;
import org.HdrHistogram.Histogram;

/** Times a write and a flush into blocks that were written before, as a replica's log does. */
public final class FlushProbe {
  public static final int WRITE_BYTES = 64 << 10;

  private static final int FILE_BYTES = 32 << 20;

  /** The times of one write of {@link #WRITE_BYTES} with its flush. */
  public record Result(
      String directory, String fileSystem, long p50Nanos, long p99Nanos, long maxNanos) {}

  private FlushProbe() {}

  public static Result measure(Path directory, Duration duration) throws IOException {
    if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new NovaraException(directory + " is not a writable directory");
    }
    Disk disk = new FileSystemDisk(directory);
    String name = "novara-doctor-" + UUID.randomUUID();
    ByteBuffer buffer = disk.allocateBuffer(WRITE_BYTES);
    new SplittableRandom().longs(WRITE_BYTES / Long.BYTES).forEach(buffer::putLong);
    var histogram = new Histogram(3);
    try (Disk.File file = disk.open(name, Disk.Mode.CREATE)) {
      // An unlinked file disappears even if this process is killed.
      disk.delete(name);
      for (int position = 0; position < FILE_BYTES; position += WRITE_BYTES) {
        file.write(buffer.clear(), position);
      }
      file.flush();
      long endNanos = System.nanoTime() + duration.toNanos();
      int position = 0;
      do {
        long startNanos = System.nanoTime();
        file.write(buffer.clear(), position);
        file.flush();
        histogram.recordValue(System.nanoTime() - startNanos);
        position = (position + WRITE_BYTES) % FILE_BYTES;
      } while (System.nanoTime() < endNanos);
    }
    return new Result(
        directory.toString(),
        Files.getFileStore(directory).type(),
        histogram.getValueAtPercentile(50),
        histogram.getValueAtPercentile(99),
        histogram.getMaxValue());
  }
}
