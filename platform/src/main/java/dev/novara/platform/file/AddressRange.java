package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/** Reserves the addresses of adjacent {@link DetachableMapping}s of one size. */
public final class AddressRange implements AutoCloseable {
  private static final int PROT_READ_WRITE = 3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MAP_FIXED = 0x10;
  private static final long MAP_FAILED = -1;
  private static final MethodHandle MMAP =
      Libc.findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      Libc.findFunction("munmap", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG));

  private final long address;
  private final long strideBytes;
  private final long sizeBytes;

  public AddressRange(int partCount, long partBytes) {
    strideBytes = BitUtil.align(partBytes, UnsafeApi.pageSize());
    sizeBytes = partCount * strideBytes;
    address = mapZeroedMemory(0, sizeBytes);
  }

  public long getPartAddress(int index) {
    return address + index * strideBytes;
  }

  /** Unmaps whatever the range shows. No thread may use it afterwards. */
  @Override
  public void close() {
    try {
      MUNMAP.invokeExact(address, sizeBytes);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of munmap failed", throwable);
    }
  }

  /** Maps private memory in place of what is at {@code address}, or anywhere if that is 0. */
  static long mapZeroedMemory(long address, long sizeBytes) {
    int flags = MAP_PRIVATE_ANONYMOUS | (address == 0 ? 0 : MAP_FIXED);
    long result;
    try {
      result = (long) MMAP.invokeExact(address, sizeBytes, PROT_READ_WRITE, flags, -1, 0L);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of mmap failed", throwable);
    }
    if (result == MAP_FAILED) {
      throw new IllegalStateException("mmap cannot map " + sizeBytes + " bytes");
    }
    return result;
  }
}
