package dev.novara.audit.record;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.client.LaneClient;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneSettings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The request file of one lane, with the offsets of docs/protocol/lanes.md. */
public final class LaneMapping {
  public static final int TAG_MASK = 0xFF_FFFF;
  public static final int TAG_SHIFT = 40;
  public static final int HEADER_WORD = 0;
  public static final int ORDER_ID_WORD = 1;
  public static final int PRICE_QUANTITY_WORD = 3;
  public static final int TIMESTAMP_WORD = 4;
  public static final int CHECKSUM_WORD = 6;
  public static final int DETAIL_WORD = 7;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long SLOT_BYTES = 64;
  private static final long FIRST_SLOT_OFFSET = 4_096;

  private final MemorySegment memory;
  private final LaneSettings settings;
  private final long tailOffset;

  public LaneMapping(Path laneDirectory, int lane) {
    settings = LaneClient.readSettings(laneDirectory);
    memory = mapFile(laneDirectory.resolve("lane-" + lane + ".requests"));
    tailOffset = lane * SLOT_BYTES;
  }

  /** Maps all of an existing file for writing. */
  public static MemorySegment mapFile(Path path) {
    try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size(), Arena.ofAuto());
    } catch (IOException exception) {
      throw new NovaraException("cannot map " + path, exception);
    }
  }

  /** Returns the checksum of the request in the slot's {@code words}. */
  public static long computeChecksum(long[] words) {
    long sum = 0;
    for (int index = HEADER_WORD; index < TIMESTAMP_WORD; index++) {
      sum = (sum + words[index]) * MULTIPLIER;
    }
    return ((sum + 2 * words[TIMESTAMP_WORD]) * MULTIPLIER) >>> 1 | Long.MIN_VALUE;
  }

  public int getSeatCount() {
    return settings.seatCount();
  }

  public int getNextTag() {
    return (int) memory.get(JAVA_LONG, tailOffset) & TAG_MASK;
  }

  public void setTailWord(long word) {
    JAVA_LONG.varHandle().setRelease(memory, tailOffset, word);
  }

  public void setWord(int seat, int tag, int wordIndex, long value) {
    memory.set(JAVA_LONG, getOffset(seat, tag, wordIndex), value);
  }

  private long getOffset(int seat, int tag, int wordIndex) {
    int indexBits = Integer.numberOfTrailingZeros(settings.ringCapacity());
    long ringIndex = Integer.toUnsignedLong(Integer.reverse(tag)) >>> (Integer.SIZE - indexBits);
    long slotIndex = (long) seat * settings.ringCapacity() + ringIndex;
    return FIRST_SLOT_OFFSET + slotIndex * SLOT_BYTES + (long) wordIndex * Long.BYTES;
  }
}
