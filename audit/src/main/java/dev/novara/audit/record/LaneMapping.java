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
  public static final int TIMESTAMP_WORD = 1;
  public static final int ORDER_ID_WORD = 2;
  public static final int TARGET_WORD = 3;
  public static final int PRICE_QUANTITY_WORD = 4;
  public static final int RESPONSE_WORD = 5;
  public static final int HANDLE_WORD = 6;
  public static final int DETAIL_WORD = 7;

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

  public int getSeatCount() {
    return settings.seatCount();
  }

  public int getNextTag() {
    return (int) memory.get(JAVA_LONG, tailOffset) & TAG_MASK;
  }

  public void setTailWord(long word) {
    JAVA_LONG.varHandle().setRelease(memory, tailOffset, word);
  }

  public long getWord(int seat, int tag, int wordIndex) {
    return memory.get(JAVA_LONG, getOffset(seat, tag, wordIndex));
  }

  public void setWord(int seat, int tag, int wordIndex, long value) {
    memory.set(JAVA_LONG, getOffset(seat, tag, wordIndex), value);
  }

  private long getOffset(int seat, int tag, int wordIndex) {
    long slotIndex = (long) seat * settings.ringCapacity() + (tag & (settings.ringCapacity() - 1));
    return FIRST_SLOT_OFFSET + slotIndex * SLOT_BYTES + (long) wordIndex * Long.BYTES;
  }
}
