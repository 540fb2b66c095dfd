package dev.novara.simulator;

import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.DecisionWord;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import java.lang.foreign.Arena;
import java.util.Arrays;

/** A sequencer host and its lane directory, which lives in memory and is lost with the power. */
final class LaneHost {
  private static final int ALIGNMENT_BYTES = 64;

  /** Most runs have more epochs, so they use extents. */
  private static final int EPOCH_CAPACITY = 8;

  private final Environment environment;
  private final Arena arena;
  private final Host host;
  private final LaneSettings settings;
  private long[] laneAddresses;
  private long controlAddress;
  private EventFiles eventFiles;

  LaneHost(Environment environment, Arena arena, Host host, int seatCount) {
    this.environment = environment;
    this.arena = arena;
    this.host = host;
    Profile profile = environment.profile();
    settings =
        new LaneSettings(
            profile.venue(),
            seatCount,
            profile.boundNanos(),
            Profile.FINALITY_BOUND_NANOS,
            profile.requestRingCapacity());
    laneAddresses = new long[profile.venue().laneCount()];
    eventFiles = createDirectory();
  }

  Host getHost() {
    return host;
  }

  LaneSettings getSettings() {
    return settings;
  }

  void replaceDirectory() {
    eventFiles = createDirectory();
  }

  ControlBlock mapControl(SimulatedProcess process) {
    return mapControl(process.getMemory());
  }

  ControlBlock mapControl(SharedMemory memory) {
    return new ControlBlock(memory, controlAddress);
  }

  int getNotifiedSeat() {
    return DecisionWord.getSeat(
        new ControlBlock(SharedMemory.DIRECT, controlAddress).readNotification());
  }

  EventFiles mapEventFiles(SimulatedProcess process) {
    return eventFiles.withMemory(process.getMemory());
  }

  long[] getLaneAddresses() {
    return Arrays.copyOf(laneAddresses, settings.venue().laneCount());
  }

  /** As {@link #getLaneAddresses}, but the network lanes are private to {@code seat}. */
  long[] getLaneAddresses(int seat) {
    long[] addresses = getLaneAddresses();
    int firstLane = environment.profile().getLocalLaneCount();
    int count = addresses.length - firstLane;
    System.arraycopy(laneAddresses, firstLane + seat * count, addresses, firstLane, count);
    return addresses;
  }

  private EventFiles createDirectory() {
    controlAddress = arena.allocate(ControlBlock.SIZE_BYTES, ALIGNMENT_BYTES).address();
    long generation = environment.random().nextLong();
    ControlBlock.initialize(
        SharedMemory.DIRECT, controlAddress, settings, generation, generation, host.getNowNanos());
    // One allocation, because the lanes of a sequencer must be close to each other.
    int laneCount =
        settings.venue().laneCount()
            + (settings.seatCount() - 1) * environment.profile().networkLaneCount();
    laneAddresses =
        LaneLayout.allocateLanes(
            arena,
            new LaneSettings(
                new VenueSettings(laneCount, laneCount, settings.venue().bookCapacity()),
                settings.seatCount(),
                settings.boundNanos(),
                settings.finalityBoundNanos(),
                settings.ringCapacity()));
    return EventFiles.allocate(
        arena,
        new EventSettings(
            settings.venue().laneCount(),
            settings.seatCount(),
            environment.profile().eventRingCapacity(),
            EPOCH_CAPACITY));
  }
}
