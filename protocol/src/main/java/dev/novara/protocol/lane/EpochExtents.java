package dev.novara.protocol.lane;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The memory for the epochs that do not fit in the {@link FinalityRecord}s. It is mapped on first
 * use, one extent of equal size at a time. Any thread may use it.
 */
final class EpochExtents {
  /** Maps or allocates the extent with an index from 0. */
  interface Mapper {
    long mapExtent(int extentIndex, boolean isNew);
  }

  private final Mapper mapper;
  private final Int2ObjectHashMap<Long> addresses = new Int2ObjectHashMap<>();

  EpochExtents(Mapper mapper) {
    this.mapper = mapper;
  }

  /**
   * Returns the extents that follow {@code baseBytes} in a file. Closing {@code arena} unmaps them.
   */
  static EpochExtents createInFile(
      FileChannel channel, MapMode mode, Arena arena, long baseBytes, int extentBytes) {
    return new EpochExtents(
        (extentIndex, isNew) -> {
          long position = baseBytes + (long) extentIndex * extentBytes;
          try {
            // A store to a hole on a full file system raises SIGBUS.
            ByteBuffer zeros = ByteBuffer.allocate(isNew ? extentBytes : 0);
            while (zeros.hasRemaining()) {
              channel.write(zeros, position + zeros.position());
            }
            return channel.map(mode, position, extentBytes, arena).address();
          } catch (IOException exception) {
            throw IoErrors.createException(
                "cannot map extent " + extentIndex + " of the finality file", exception);
          }
        });
  }

  /** {@code isNew} says that the caller is about to write the extent's first entry. */
  synchronized long getAddress(int extentIndex, boolean isNew) {
    Long address = addresses.get(extentIndex);
    if (address == null) {
      address = mapper.mapExtent(extentIndex, isNew);
      addresses.put(extentIndex, address);
    }
    return address;
  }
}
