package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.Libc;
import dev.novara.protocol.runtime.ResourceStack;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;
import org.agrona.UnsafeApi;

/**
 * An address range that shows either a shared file or private zeroed memory, and that can change
 * between the two while other threads access it. It starts detached. No method raises SIGBUS,
 * whatever the state of the file.
 */
public final class DetachableMapping implements AutoCloseable {
  private static final int MREMAP_MAYMOVE_FIXED = 3;
  private static final int MADV_POPULATE_WRITE = 23;
  private static final MethodHandle MREMAP =
      Libc.findFunction(
          "mremap",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG),
          Linker.Option.firstVariadicArg(4));
  private static final MethodHandle MADVISE =
      Libc.findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final Path path;
  private final long sizeBytes;
  private final long address;
  private OpenFile file;

  /** {@code address} is that of a second mapping, which only the kernel accesses. */
  private record OpenFile(FileChannel channel, long address, ResourceStack resources) {}

  /** {@code address} is that of a part of an {@link AddressRange}, which outlives this mapping. */
  public DetachableMapping(Path path, long address, long sizeBytes) {
    this.address = address;
    this.sizeBytes = sizeBytes;
    this.path = path;
    file = openFile(path, sizeBytes);
    detachFile();
    if (!populateRange(address, 1)) {
      close();
      throw new NovaraException("cannot map " + path + ": it needs Linux 5.14 or later");
    }
  }

  public long getAddress() {
    return address;
  }

  /** Discards what the range shows, and makes it private zeroed memory. */
  public void detachFile() {
    detachPrefix(sizeBytes);
  }

  /** Detaches the pages that hold the first {@code lengthBytes} of the range. */
  public void detachPrefix(long lengthBytes) {
    AddressRange.mapZeroedMemory(address, lengthBytes);
  }

  /** Detaches each page on which an access would raise SIGBUS. */
  public void detachFaultingPages() {
    if (populatePages()) {
      return;
    }
    int pageBytes = UnsafeApi.pageSize();
    for (long page = address; page < address + sizeBytes; page += pageBytes) {
      if (!populateRange(page, pageBytes)) {
        AddressRange.mapZeroedMemory(page, pageBytes);
      }
    }
  }

  /** Discards what the range shows, and makes it show the file. */
  public void attachFile() {
    long result;
    try {
      // With an old size of 0, mremap duplicates a shared mapping.
      result =
          (long) MREMAP.invokeExact(file.address(), 0L, sizeBytes, MREMAP_MAYMOVE_FIXED, address);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of mremap failed", throwable);
    }
    if (result != address) {
      throw new IllegalStateException("mremap cannot replace " + sizeBytes + " bytes");
    }
  }

  /** Allocates and maps every page of the range. Returns false if an access would raise SIGBUS. */
  public boolean populatePages() {
    return populateRange(address, sizeBytes);
  }

  /**
   * Restores the file's size and fills its holes, and returns false if that fails. Another process
   * that is modifying the file can block this call.
   */
  public boolean repairFile() {
    return restoreSize() && populateRange(file.address(), sizeBytes);
  }

  /** Does the first part of {@link #repairFile}, and returns false if that fails. */
  public boolean restoreSize() {
    try {
      restoreSize(file.channel(), sizeBytes);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Extends or truncates the file of {@code channel} to {@code sizeBytes}. */
  public static void restoreSize(FileChannel channel, long sizeBytes) throws IOException {
    long foundBytes = channel.size();
    if (foundBytes < sizeBytes) {
      channel.write(ByteBuffer.allocate(1), sizeBytes - 1);
    } else if (foundBytes > sizeBytes) {
      channel.truncate(sizeBytes);
    }
  }

  /** Returns the open file. A write to it can block as {@link #repairFile} does. */
  public FileChannel getChannel() {
    return file.channel();
  }

  /** Opens the file that the path names now, for the next {@link #attachFile} of this thread. */
  public void reopenFile() {
    OpenFile previousFile = file;
    file = openFile(path, sizeBytes);
    previousFile.resources().close();
  }

  @Override
  public void close() {
    file.resources().close();
  }

  private static OpenFile openFile(Path path, long sizeBytes) {
    var resources = new ResourceStack();
    try {
      FileChannel channel = resources.add(FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS));
      Arena arena = resources.add(Arena.ofShared());
      long fileAddress = channel.map(MapMode.READ_WRITE, 0, sizeBytes, arena).address();
      return new OpenFile(channel, fileAddress, resources);
    } catch (IOException exception) {
      resources.close();
      throw IoErrors.createException("cannot map " + path, exception);
    }
  }

  private static boolean populateRange(long start, long lengthBytes) {
    try {
      return (int) MADVISE.invokeExact(start, lengthBytes, MADV_POPULATE_WRITE) == 0;
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of madvise failed", throwable);
    }
  }
}
