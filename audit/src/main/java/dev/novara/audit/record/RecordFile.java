package dev.novara.audit.record;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.stream.IntStream;

/**
 * One lane's entries in a sparse mapped file. An entry counts only once it is complete, so the
 * writer may be killed at any instruction. The file is not flushed.
 */
@SuppressWarnings("EnumOrdinal") // Entry.Kind documents its ordinals as stored codes.
public final class RecordFile extends AbstractList<Entry> {
  private static final long VERSION = 1;
  private static final long VERSION_OFFSET = 0;
  private static final long COUNT_OFFSET = 8;
  private static final long POLLED_COUNT_OFFSET = 16;

  /** Holds 1 between polls. The recorders of releases before 0.4.0 leave it at 0. */
  private static final long BETWEEN_POLLS_OFFSET = 24;

  private static final long HEADER_BYTES = 72;
  private static final long ENTRY_BYTES = 72;
  private static final long CAPACITY = 1 << 28;
  private static final int RECENT_COUNT = 10_000;
  private static final Entry.Kind[] KINDS = Entry.Kind.values();

  private final MemorySegment memory;

  public RecordFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      memory =
          channel.map(
              FileChannel.MapMode.READ_WRITE,
              0,
              HEADER_BYTES + CAPACITY * ENTRY_BYTES,
              Arena.ofAuto());
    }
    long version = memory.get(JAVA_LONG, VERSION_OFFSET);
    if (version != 0 && version != VERSION) {
      throw new NovaraException(
          path + " has version " + version + ", but this build reads version " + VERSION);
    }
    memory.set(JAVA_LONG, VERSION_OFFSET, VERSION);
  }

  public static Path getPath(Path recordDirectory, int lane) {
    return recordDirectory.resolve("lane-" + lane + ".record");
  }

  @Override
  public int size() {
    return (int) memory.get(JAVA_LONG, COUNT_OFFSET);
  }

  @Override
  public boolean add(Entry entry) {
    int index = size();
    long offset = HEADER_BYTES + index * ENTRY_BYTES;
    memory.set(JAVA_LONG, offset, entry.timeNanos());
    memory.set(JAVA_LONG, offset + 8, entry.sequence());
    memory.set(JAVA_LONG, offset + 16, entry.orderId());
    memory.set(JAVA_LONG, offset + 24, entry.detail());
    memory.set(JAVA_LONG, offset + 32, entry.step());
    memory.set(JAVA_INT, offset + 40, entry.price());
    memory.set(JAVA_INT, offset + 44, entry.quantity());
    memory.set(JAVA_INT, offset + 48, entry.restingQuantity());
    memory.set(JAVA_INT, offset + 52, entry.epoch());
    memory.set(JAVA_INT, offset + 56, entry.firm());
    memory.set(JAVA_INT, offset + 60, entry.flags());
    memory.set(JAVA_SHORT, offset + 64, (short) entry.type());
    memory.set(JAVA_BYTE, offset + 66, (byte) entry.kind().ordinal());
    setSize(index + 1);
    return true;
  }

  @Override
  public Entry get(int index) {
    long offset = HEADER_BYTES + index * ENTRY_BYTES;
    return new Entry(
        KINDS[memory.get(JAVA_BYTE, offset + 66)],
        memory.get(JAVA_LONG, offset),
        memory.get(JAVA_LONG, offset + 8),
        memory.get(JAVA_INT, offset + 56),
        memory.get(JAVA_SHORT, offset + 64),
        memory.get(JAVA_INT, offset + 60),
        memory.get(JAVA_LONG, offset + 16),
        memory.get(JAVA_LONG, offset + 24),
        memory.get(JAVA_INT, offset + 40),
        memory.get(JAVA_INT, offset + 44),
        memory.get(JAVA_INT, offset + 48),
        memory.get(JAVA_INT, offset + 52),
        memory.get(JAVA_LONG, offset + 32));
  }

  /**
   * Returns the step of the last FINAL among the newest entries, or 0 if none is later than {@code
   * minTimeNanos}. A writer may be running.
   */
  public long findRecentFinalStep(long minTimeNanos) {
    for (int end = size(), index = end - 1; index >= Math.max(0, end - RECENT_COUNT); index--) {
      Entry entry = get(index);
      if (entry.kind() == Entry.Kind.FINAL) {
        return entry.timeNanos() > minTimeNanos ? entry.step() : 0;
      }
    }
    return 0;
  }

  /** Returns whether the C library has had a final result. A writer may be running. */
  public boolean hasCResult() {
    return IntStream.range(0, size())
        .mapToObj(this::get)
        .anyMatch(entry -> entry.kind() == Entry.Kind.C_PERIOD && entry.detail() > 0);
  }

  /** Writes the header and the complete entries, without the sparse rest of the file. */
  public void writeCopy(Path target) throws IOException {
    long byteCount = HEADER_BYTES + size() * ENTRY_BYTES;
    try (FileChannel channel = FileChannel.open(target, CREATE, READ, WRITE);
        Arena arena = Arena.ofConfined()) {
      channel
          .map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena)
          .copyFrom(memory.asSlice(0, byteCount));
    }
  }

  /** Allocates the pages of an empty record, so that its first entries cause no page faults. */
  void preallocate(long byteCount) {
    if (isEmpty()) {
      memory.asSlice(HEADER_BYTES, byteCount).fill((byte) 0);
    }
  }

  /** Sets the time of the entries from {@code firstIndex} on. */
  void setTimes(int firstIndex, long timeNanos) {
    for (int index = firstIndex, end = size(); index < end; index++) {
      memory.set(JAVA_LONG, HEADER_BYTES + index * ENTRY_BYTES, timeNanos);
    }
  }

  void setSize(int entryCount) {
    // The fences keep the compiler from moving the count across the entry or the client's stores.
    VarHandle.releaseFence();
    memory.set(JAVA_LONG, COUNT_OFFSET, entryCount);
    VarHandle.releaseFence();
  }

  void markPollStart() {
    memory.set(JAVA_LONG, BETWEEN_POLLS_OFFSET, 0);
    VarHandle.releaseFence();
  }

  /** Notes that a poll has returned, so that no callback up to here may be repeated. */
  void markPollComplete() {
    VarHandle.releaseFence();
    memory.set(JAVA_LONG, POLLED_COUNT_OFFSET, size());
    memory.set(JAVA_LONG, BETWEEN_POLLS_OFFSET, 1);
  }

  boolean isBetweenPolls() {
    return memory.get(JAVA_LONG, BETWEEN_POLLS_OFFSET) == 1;
  }

  long getPolledCount() {
    return memory.get(JAVA_LONG, POLLED_COUNT_OFFSET);
  }
}
