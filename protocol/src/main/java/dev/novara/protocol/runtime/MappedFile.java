package dev.novara.protocol.runtime;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A whole file, mapped shared, with its page table entries populated. */
public final class MappedFile implements AutoCloseable {
  private static final int FILL_BYTES = 1 << 16;

  private final Arena arena;
  private final MemorySegment segment;

  private MappedFile(Arena arena, MemorySegment segment) {
    this.arena = arena;
    this.segment = segment;
  }

  /**
   * Creates or replaces {@code path} atomically, readable by its owner alone. Every page is written
   * first, because a store to a hole on a full file system raises SIGBUS.
   */
  public static void create(Path path, long sizeBytes, Consumer<MappedFile> initializer) {
    try {
      AtomicFiles.replaceFile(
          path,
          temporaryFile -> {
            writeZeros(temporaryFile, sizeBytes);
            try (MappedFile file = open(temporaryFile, true)) {
              initializer.accept(file);
            }
          });
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + path, exception);
    }
  }

  private static void writeZeros(Path path, long sizeBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      ByteBuffer zeros = ByteBuffer.allocate(FILL_BYTES);
      for (long position = 0; position < sizeBytes; ) {
        position +=
            channel.write(zeros.clear().limit((int) Math.min(FILL_BYTES, sizeBytes - position)));
      }
    }
  }

  public static MappedFile open(Path path, boolean isWritable) {
    try (FileChannel channel =
        isWritable ? FileChannel.open(path, READ, WRITE) : FileChannel.open(path, READ)) {
      Arena arena = Arena.ofShared();
      var mode = isWritable ? FileChannel.MapMode.READ_WRITE : FileChannel.MapMode.READ_ONLY;
      MemorySegment segment = channel.map(mode, 0, channel.size(), arena);
      segment.load();
      return new MappedFile(arena, segment);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot map " + path, exception);
    }
  }

  public long getAddress() {
    return segment.address();
  }

  public long getSizeBytes() {
    return segment.byteSize();
  }

  public MemorySegment getSegment() {
    return segment;
  }

  /** Unmaps the file. No thread may use its address afterwards. */
  @Override
  public void close() {
    arena.close();
  }

  /** Returns the free bytes of the file system. A tmpfs without a size limit reports no blocks. */
  public static long getAvailableBytes(Path directory) throws IOException {
    FileStore store = Files.getFileStore(directory);
    return store.getTotalSpace() == 0 ? Long.MAX_VALUE : store.getUsableSpace();
  }
}
