package dev.novara.bench.fault;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.replica.storage.ReplicaDirectory;
import dev.novara.replica.storage.disk.FileSystemDisk;
import dev.novara.replica.storage.log.LogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Damages the directory of a replica that is not running. */
final class ReplicaFiles {
  /** The damaged block is this far through the final steps: recent, but not in the last flush. */
  private static final double DAMAGED_STEP_FRACTION = 0.9;

  private ReplicaFiles() {}

  static void emptyDirectory(Path directory) {
    listEntries(directory).forEach(entry -> IoUtil.delete(entry.toFile(), false));
  }

  static void copyDirectory(Path source, Path target) {
    try {
      Files.createDirectories(target);
      for (Path entry : listEntries(source)) {
        Files.copy(entry, target.resolve(entry.getFileName()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Replaces the content of {@code directory} with that of {@code saved}, which it consumes. */
  static void restoreDirectory(Path saved, Path directory) {
    IoUtil.delete(directory.toFile(), false);
    try {
      Files.move(saved, directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static void flipBitInFinalBlock(Path directory, long finalStep) {
    long step = Math.max(1, (long) ((double) finalStep * DAMAGED_STEP_FRACTION));
    byte[] header = new byte[BlockHeader.BYTES];
    int blockLength;
    try (LogReader reader = ReplicaDirectory.readLog(new FileSystemDisk(directory))) {
      // Without such a step, the first stored block is damaged.
      reader.seekStep(step);
      BlockHeader block = reader.readFinalBlock();
      if (block == null) {
        throw new NovaraException("cannot corrupt " + directory + ": it holds no block");
      }
      block.getBuffer().getBytes(block.getOffset(), header);
      blockLength = block.getLength();
    }
    for (Path file : listEntries(directory).reversed()) {
      int offset = file.toString().endsWith(".segment") ? findBytes(file, header) : -1;
      if (offset >= 0) {
        flipBit(file, offset + blockLength / 2);
        return;
      }
    }
    throw new IllegalStateException("no file in " + directory + " holds the block of step " + step);
  }

  private static int findBytes(Path file, byte[] pattern) {
    try {
      // ISO 8859-1 maps each byte to one character.
      return Files.readString(file, StandardCharsets.ISO_8859_1)
          .indexOf(new String(pattern, StandardCharsets.ISO_8859_1));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void flipBit(Path file, long offset) {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      ByteBuffer buffer = ByteBuffer.allocate(1);
      channel.read(buffer, offset);
      channel.write(buffer.put(0, (byte) (buffer.get(0) ^ 1)).clear(), offset);
      channel.force(false);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<Path> listEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
