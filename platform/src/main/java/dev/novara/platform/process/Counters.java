package dev.novara.platform.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.PrivateDirectories;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.status.AtomicCounter;
import org.agrona.concurrent.status.CountersManager;
import org.agrona.concurrent.status.CountersReader;

/**
 * The named counters of one process, in a file that other processes read without its help.
 *
 * <p>Names follow the Prometheus conventions: snake case, a unit suffix, {@code _total} for a value
 * that only grows, and optional labels, as in {@code busy_total{lane="3",cause="slack"}}. Each
 * counter has one writer, which looks it up at start-up and then uses release stores.
 *
 * <pre>
 *   0  magic number
 *   8  format version
 *  16  process id
 *  24  process start time, in clock ticks since boot
 *  32  the {@link ProcessHeartbeat}, or zeroes up to release 0.5.0
 * 128  Agrona counter values, then Agrona counter metadata
 * </pre>
 */
public final class Counters {
  /** Is 1 once the process has finished its start-up. */
  public static final String READY = "ready";

  private static final long MAGIC = 0x4e4f_5641_434e_5452L;
  private static final int FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 8;
  private static final int PROCESS_ID_OFFSET = 16;
  private static final int START_TICKS_OFFSET = 24;
  private static final int HEARTBEAT_OFFSET = 32;
  private static final int CAPACITY = 1024;
  private static final int VALUES_OFFSET = 128;
  private static final int VALUES_BYTES = CAPACITY * CountersReader.COUNTER_LENGTH;
  private static final int METADATA_OFFSET = VALUES_OFFSET + VALUES_BYTES;
  private static final int METADATA_BYTES = CAPACITY * CountersReader.METADATA_LENGTH;
  private static final int FILE_BYTES = METADATA_OFFSET + METADATA_BYTES;

  private final Map<String, AtomicCounter> countersByName = new HashMap<>();
  private final Function<String, AtomicCounter> allocator;

  /** The content of a counters file. It outlives its process. */
  public record Snapshot(
      long processId, long startTicks, ProcessHeartbeat heartbeat, Map<String, Long> values) {
    /** Returns the process that created the file, unless it has exited. */
    public Optional<ProcessStat> findProcess() {
      return ProcessStat.read(processId).filter(stat -> stat.startTicks() == startTicks);
    }

    /** Returns 0 for a counter that the process has not created. */
    public long getValue(String name) {
      return values.getOrDefault(name, 0L);
    }
  }

  private Counters(Function<String, AtomicCounter> allocator) {
    this.allocator = allocator;
  }

  /**
   * Creates or clears the file at {@code path}, which stays mapped until the process exits.
   * Clearing needs no space, so a process can restart on a full file system.
   */
  public static Counters create(Path path) {
    try {
      PrivateDirectories.createDirectories(path.toAbsolutePath().resolve("..").normalize());
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + path, exception);
    }
    long processId = ProcessHandle.current().pid();
    long startTicks = ProcessStat.read(processId).orElseThrow().startTicks();
    Consumer<MappedFile> initializer =
        file -> {
          file.getSegment().asSlice(VALUES_OFFSET).fill((byte) 0);
          VarHandle.releaseFence();
          file.getSegment().set(JAVA_LONG, 0, MAGIC);
          file.getSegment().set(JAVA_LONG, VERSION_OFFSET, FORMAT_VERSION);
          file.getSegment().set(JAVA_LONG, PROCESS_ID_OFFSET, processId);
          file.getSegment().set(JAVA_LONG, START_TICKS_OFFSET, startTicks);
        };
    if (path.toFile().length() != FILE_BYTES) {
      MappedFile.create(path, FILE_BYTES, initializer);
    }
    MappedFile file = MappedFile.open(path, true);
    initializer.accept(file);
    ProcessHeartbeat.startWriter(file.getSegment().asSlice(HEARTBEAT_OFFSET));
    return new Counters(new CountersManager(wrapMetadata(file), wrapValues(file))::newCounter);
  }

  /** Returns counters without a file, for tests and the simulator. */
  public static Counters createInMemory() {
    return new Counters(
        _ -> new AtomicCounter(new UnsafeBuffer(new byte[CountersReader.COUNTER_LENGTH]), 0));
  }

  public static Snapshot read(Path path) {
    try (MappedFile file = MappedFile.open(path, false)) {
      MemorySegment segment = file.getSegment();
      if (segment.byteSize() < VALUES_OFFSET || segment.get(JAVA_LONG, 0) != MAGIC) {
        throw new NovaraException(path + " is not a counters file");
      }
      long version = segment.get(JAVA_LONG, VERSION_OFFSET);
      if (version != FORMAT_VERSION) {
        throw new UnsupportedVersionException(path.toString(), (int) version, FORMAT_VERSION);
      }
      if (segment.byteSize() != FILE_BYTES) {
        throw new NovaraException(
            path + " has " + segment.byteSize() + " bytes, expected " + FILE_BYTES);
      }
      // A new process writes its id after it has cleared the values.
      long processId = segment.get(JAVA_LONG, PROCESS_ID_OFFSET);
      long startTicks = segment.get(JAVA_LONG, START_TICKS_OFFSET);
      VarHandle.acquireFence();
      Map<String, Long> values = new LinkedHashMap<>();
      new CountersReader(wrapMetadata(file), wrapValues(file))
          .forEach((long value, int _, String name) -> values.put(name, value));
      return new Snapshot(
          processId,
          startTicks,
          ProcessHeartbeat.readFrom(segment.asSlice(HEARTBEAT_OFFSET)),
          values);
    }
  }

  /** Returns {@code name} with labels, which are given as alternating keys and values. */
  public static String formatName(String name, Object... labels) {
    var text = new StringBuilder(name);
    for (int index = 0; index < labels.length; index += 2) {
      text.append(index == 0 ? '{' : ',').append(labels[index]);
      text.append("=\"").append(labels[index + 1]).append('"');
    }
    return labels.length == 0 ? name : text.append('}').toString();
  }

  /** Returns the counter with this name and these labels. The first call creates it, at 0. */
  public synchronized AtomicCounter getCounter(String name, Object... labels) {
    return countersByName.computeIfAbsent(formatName(name, labels), allocator);
  }

  public void markReady() {
    getCounter(READY).set(1);
  }

  private static UnsafeBuffer wrapValues(MappedFile file) {
    return new UnsafeBuffer(file.getAddress() + VALUES_OFFSET, VALUES_BYTES);
  }

  private static UnsafeBuffer wrapMetadata(MappedFile file) {
    return new UnsafeBuffer(file.getAddress() + METADATA_OFFSET, METADATA_BYTES);
  }
}
