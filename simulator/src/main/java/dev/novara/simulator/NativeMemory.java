package dev.novara.simulator;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/**
 * Zeroed memory for all threads of one run, which use it by address. Closing a shared JDK arena
 * would stop the threads of every other run.
 */
final class NativeMemory implements Arena {
  private final LongArrayList addresses = new LongArrayList();

  @Override
  public MemorySegment allocate(long sizeBytes, long alignmentBytes) {
    long address = UnsafeApi.allocateMemory(sizeBytes + alignmentBytes);
    addresses.addLong(address);
    UnsafeApi.setMemory(address, sizeBytes + alignmentBytes, (byte) 0);
    return MemorySegment.ofAddress(BitUtil.align(address, alignmentBytes));
  }

  @Override
  public MemorySegment.Scope scope() {
    return Arena.global().scope();
  }

  @Override
  public void close() {
    addresses.forEachOrderedLong(UnsafeApi::freeMemory);
    addresses.clear();
  }
}
