package dev.novara.protocol.lane;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.runtime.MappedFile;
import dev.novara.protocol.runtime.ResourceStack;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Path;

/**
 * The files of a lane directory that carry events and finality. They outlive the sequencers.
 *
 * <pre>
 * finality       offset 0    magic, version, laneCount, seatCount, ringCapacity, epochCapacity
 *                offset 128  one {@link FinalityRecord} per seat, then the {@link EpochExtents}
 * lane-N.events  offset 0    lane N's {@link SessionRecord}
 *                offset 1152 one {@link EventRing} per seat
 * </pre>
 */
public final class EventFiles implements AutoCloseable {
  public static final int VERSION = 2;

  /** "NOVAEVNT" in little-endian byte order. */
  private static final long MAGIC = 0x544E5645_41564F4EL;

  private static final int MAGIC_OFFSET = 0;
  private static final int VERSION_OFFSET = 8;
  private static final int LANE_COUNT_OFFSET = 16;
  private static final int SEAT_COUNT_OFFSET = 24;
  private static final int RING_CAPACITY_OFFSET = 32;
  private static final int EPOCH_CAPACITY_OFFSET = 40;
  private static final int HEADER_BYTES = 128;

  private final SharedMemory memory;
  private final EventSettings settings;
  private final long finalityAddress;
  private final EpochExtents extents;
  private final long[] laneAddresses;
  private final Runnable unmapAction;

  private EventFiles(
      SharedMemory memory,
      EventSettings settings,
      long finalityAddress,
      EpochExtents extents,
      long[] laneAddresses,
      Runnable unmapAction) {
    this.extents = extents;
    this.memory = memory;
    this.settings = settings;
    this.finalityAddress = finalityAddress;
    this.laneAddresses = laneAddresses;
    this.unmapAction = unmapAction;
  }

  /** Returns the total size of the files. */
  public static long getSizeBytes(EventSettings settings) {
    return getFinalityFileBytes(settings) + settings.laneCount() * getLaneFileBytes(settings);
  }

  /** Creates or replaces the files. {@link LaneDirectory#prepare} calls it under its lock. */
  public static void create(Path directory, EventSettings settings) {
    for (int lane = 0; lane < settings.laneCount(); lane++) {
      MappedFile.create(getLanePath(directory, lane), getLaneFileBytes(settings), _ -> {});
    }
    MappedFile.create(
        getFinalityPath(directory),
        getFinalityFileBytes(settings),
        file -> writeHeader(file.getAddress(), settings));
  }

  /** Maps the finality file, for a sequencer that has mapped the lanes' files itself. */
  public static EventFiles open(Path directory, long[] laneAddresses) {
    EventFiles files = openLanes(directory, 0, 0, true);
    System.arraycopy(laneAddresses, 0, files.laneAddresses, 0, laneAddresses.length);
    return files;
  }

  /** Maps the finality file read-only and the file of {@code lane}, for a client. */
  public static EventFiles openLane(Path directory, int lane) {
    return openLanes(directory, lane, lane + 1, false);
  }

  /** Lays the files out in private memory, for simulation. */
  public static EventFiles allocate(Arena arena, EventSettings settings) {
    long finalityAddress = arena.allocate(getFinalityFileBytes(settings), HEADER_BYTES).address();
    writeHeader(finalityAddress, settings);
    long[] laneAddresses = new long[settings.laneCount()];
    for (int lane = 0; lane < laneAddresses.length; lane++) {
      laneAddresses[lane] = arena.allocate(getLaneFileBytes(settings), HEADER_BYTES).address();
    }
    var extents =
        new EpochExtents(
            (_, _) -> arena.allocate(getExtentBytes(settings), HEADER_BYTES).address());
    return new EventFiles(
        SharedMemory.DIRECT, settings, finalityAddress, extents, laneAddresses, () -> {});
  }

  /** Returns a view that accesses the same memory through {@code memory}, and does not own it. */
  public EventFiles withMemory(SharedMemory memory) {
    return new EventFiles(memory, settings, finalityAddress, extents, laneAddresses, () -> {});
  }

  public EventSettings getSettings() {
    return settings;
  }

  public FinalityRecord getFinalityRecord(int seat) {
    long offset = HEADER_BYTES + seat * FinalityRecord.getSizeBytes(settings.epochCapacity());
    return new FinalityRecord(memory, finalityAddress + offset, settings, seat, extents);
  }

  public EventRing getRing(int lane, int seat) {
    return new EventRing(
        memory, getLaneAddress(lane) + getRingOffset(seat), settings.ringCapacity());
  }

  /** Returns where a lane's file has the index of the first valid entry of the seat's ring. */
  public long getFirstIntactOffset(int seat) {
    return getRingOffset(seat) + EventRing.FIRST_INTACT_OFFSET;
  }

  private long getRingOffset(int seat) {
    return SessionRecord.SIZE_BYTES + seat * EventRing.getSizeBytes(settings.ringCapacity());
  }

  public SessionRecord getSessionRecord(int lane) {
    return new SessionRecord(memory, getLaneAddress(lane));
  }

  @Override
  public void close() {
    unmapAction.run();
  }

  /** Returns the size that each lane's file in {@code directory} must have. */
  public static long readLaneFileBytes(Path directory) {
    Path path = getFinalityPath(directory);
    try (MappedFile file = MappedFile.open(path, false)) {
      return getLaneFileBytes(readHeader(path, file));
    }
  }

  private long getLaneAddress(int lane) {
    if (lane < 0 || lane >= laneAddresses.length || laneAddresses[lane] == 0) {
      throw new NovaraException("the event file of lane " + lane + " is not mapped");
    }
    return laneAddresses[lane];
  }

  private static EventFiles openLanes(
      Path directory, int fromLane, int toLane, boolean isPublisher) {
    var resources = new ResourceStack();
    Runnable unmapAction = resources::close;
    try {
      Path path = getFinalityPath(directory);
      MappedFile finalityFile = resources.add(MappedFile.open(path, isPublisher));
      EventSettings settings = readHeader(path, finalityFile);
      if (finalityFile.getSizeBytes() < getFinalityFileBytes(settings)) {
        checkSize(path, finalityFile, getFinalityFileBytes(settings));
      }
      EpochExtents extents =
          EpochExtents.createInFile(
              resources.add(openChannel(path, isPublisher)),
              isPublisher ? MapMode.READ_WRITE : MapMode.READ_ONLY,
              resources.add(Arena.ofShared()),
              getFinalityFileBytes(settings),
              getExtentBytes(settings));
      long[] addresses = new long[settings.laneCount()];
      for (int lane = fromLane; lane < Math.min(toLane, addresses.length); lane++) {
        MappedFile file = resources.add(MappedFile.open(getLanePath(directory, lane), true));
        checkSize(getLanePath(directory, lane), file, getLaneFileBytes(settings));
        addresses[lane] = file.getAddress();
      }
      return new EventFiles(
          SharedMemory.DIRECT,
          settings,
          finalityFile.getAddress(),
          extents,
          addresses,
          unmapAction);
    } catch (RuntimeException exception) {
      unmapAction.run();
      throw exception;
    }
  }

  private static FileChannel openChannel(Path path, boolean isWritable) {
    try {
      return isWritable ? FileChannel.open(path, READ, WRITE) : FileChannel.open(path, READ);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot open " + path, exception);
    }
  }

  private static int getExtentBytes(EventSettings settings) {
    return settings.epochCapacity() * FinalityRecord.EPOCH_BYTES;
  }

  private static void writeHeader(long address, EventSettings settings) {
    SharedMemory memory = SharedMemory.DIRECT;
    memory.putLong(address + MAGIC_OFFSET, MAGIC);
    memory.putLong(address + VERSION_OFFSET, VERSION);
    memory.putLong(address + LANE_COUNT_OFFSET, settings.laneCount());
    memory.putLong(address + SEAT_COUNT_OFFSET, settings.seatCount());
    memory.putLong(address + RING_CAPACITY_OFFSET, settings.ringCapacity());
    memory.putLong(address + EPOCH_CAPACITY_OFFSET, settings.epochCapacity());
  }

  private static EventSettings readHeader(Path path, MappedFile file) {
    SharedMemory memory = SharedMemory.DIRECT;
    long address = file.getAddress();
    if (file.getSizeBytes() < HEADER_BYTES || memory.getLong(address + MAGIC_OFFSET) != MAGIC) {
      throw new NovaraException(path + " is not a Novara finality file");
    }
    long version = memory.getLong(address + VERSION_OFFSET);
    if (version != VERSION) {
      throw new UnsupportedVersionException(path.toString(), (int) version, VERSION);
    }
    return new EventSettings(
        (int) memory.getLong(address + LANE_COUNT_OFFSET),
        (int) memory.getLong(address + SEAT_COUNT_OFFSET),
        (int) memory.getLong(address + RING_CAPACITY_OFFSET),
        (int) memory.getLong(address + EPOCH_CAPACITY_OFFSET));
  }

  private static void checkSize(Path path, MappedFile file, long expectedBytes) {
    if (file.getSizeBytes() != expectedBytes) {
      throw new NovaraException(
          path + " has " + file.getSizeBytes() + " bytes, but must have " + expectedBytes);
    }
  }

  private static long getFinalityFileBytes(EventSettings settings) {
    return HEADER_BYTES
        + settings.seatCount() * FinalityRecord.getSizeBytes(settings.epochCapacity());
  }

  private static long getLaneFileBytes(EventSettings settings) {
    return SessionRecord.SIZE_BYTES
        + settings.seatCount() * EventRing.getSizeBytes(settings.ringCapacity());
  }

  public static Path getFinalityPath(Path directory) {
    return directory.resolve("finality");
  }

  private static Path getLanePath(Path directory, int lane) {
    return LaneDirectory.getLanePath(directory, lane, "events");
  }
}
