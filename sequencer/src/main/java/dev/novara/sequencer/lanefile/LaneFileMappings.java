package dev.novara.sequencer.lanefile;

import dev.novara.platform.file.AddressRange;
import dev.novara.platform.file.BusErrors;
import dev.novara.platform.file.DetachableMapping;
import dev.novara.platform.file.ModificationWatcher;
import dev.novara.platform.process.Counters;
import dev.novara.platform.thread.AgentThreads;
import dev.novara.platform.thread.WakeUpSignal;
import dev.novara.protocol.IoErrors;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneFileReplacement;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.runtime.ResourceStack;
import dev.novara.sequencer.publish.RingDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's mappings of the files that clients can write, with the two threads that keep their
 * addresses accessible. It takes over the process's handling of SIGBUS.
 */
public final class LaneFileMappings implements AutoCloseable {
  /** Counts the repairs of a lane's files. */
  public static final String RESTORES = "lane_file_restores_total";

  /** Is 1 while a lane is detached. */
  public static final String DETACHED = "lane_detached";

  private static final long RESTORER_INTERVAL_NANOS = 100_000_000;

  private final ResourceStack resources = new ResourceStack();
  private final ModificationWatcher watcher = resources.add(new ModificationWatcher());
  private final Int2IntHashMap lanesByWatchId = new Int2IntHashMap(-1);
  private final @Nullable AtomicCounter[] detachedCounters = new AtomicCounter[Limits.MAX_LANES];
  private final Path directory;
  private final long[] requestAddresses;
  private final long[] eventAddresses;
  private final RingDamage ringDamage;
  private final long firstIntactOffset;
  private volatile LongSupplier roundCycleCounter = () -> 0;

  /**
   * The caller must hold the lock of {@code seat}. A lane that cannot be repaired is detached, and
   * so is each lane of {@code networkLaneMask}, for good.
   */
  public LaneFileMappings(
      Path directory, LaneSettings settings, int seat, long networkLaneMask, Counters counters) {
    this.directory = directory;
    requestAddresses = new long[settings.venue().laneCount()];
    eventAddresses = new long[requestAddresses.length];
    try {
      EventFiles finalityFile = resources.add(EventFiles.open(directory, new long[0]));
      ringDamage = new RingDamage(finalityFile.getFinalityRecord(seat));
      firstIntactOffset = finalityFile.getFirstIntactOffset(seat);
    } catch (RuntimeException exception) {
      resources.close();
      throw exception;
    }
    resources.closeOnFailure(() -> openLanes(settings, seat, networkLaneMask, counters));
  }

  public long[] getRequestAddresses() {
    return requestAddresses;
  }

  public long[] getEventAddresses() {
    return eventAddresses;
  }

  public RingDamage getRingDamage() {
    return ringDamage;
  }

  /** Returns the local lanes whose counter {@link #DETACHED} is 1. Any thread may call it. */
  public long getDetachedLaneMask() {
    long mask = 0;
    for (int lane = 0; lane < detachedCounters.length; lane++) {
      AtomicCounter counter = detachedCounters[lane];
      mask |= counter == null ? 0 : counter.get() << lane;
    }
    return mask;
  }

  /** Sets the count of the round thread's duty cycles. Call it before that thread starts. */
  public void setRoundCycleCounter(LongSupplier counter) {
    roundCycleCounter = counter;
  }

  @Override
  public void close() {
    resources.close();
  }

  private long getRoundCycleCount() {
    return roundCycleCounter.getAsLong();
  }

  private void openLanes(LaneSettings settings, int seat, long networkLaneMask, Counters counters) {
    long eventBytes = EventFiles.readLaneFileBytes(directory);
    long requestBytes = LaneLayout.getSizeBytes(settings);
    AddressRange requestRange =
        resources.add(new AddressRange(requestAddresses.length, requestBytes));
    AddressRange eventRange = resources.add(new AddressRange(eventAddresses.length, eventBytes));
    var lanes = new MappedLane[requestAddresses.length];
    List<Agent> restorers = new ArrayList<>();
    for (int lane = 0; lane < lanes.length; lane++) {
      var replacement = new LaneFileReplacement(directory, lane);
      DetachableMapping requests = mapFile(lane, "requests", requestRange, requestBytes);
      DetachableMapping events = mapFile(lane, "events", eventRange, eventBytes);
      requestAddresses[lane] = requests.getAddress();
      eventAddresses[lane] = events.getAddress();
      lanes[lane] = new MappedLane(lane, requests, events, ringDamage, this::getRoundCycleCount);
      if ((networkLaneMask >>> lane & 1) != 0) {
        reserveNetworkLane(lanes[lane], lane, seat);
        continue;
      }
      int laneIndex = lane;
      detachedCounters[lane] = counters.getCounter(DETACHED, "lane", lane);
      restorers.add(
          new LaneFileRestorer(
              lanes[lane],
              replacement,
              () -> renewWatches(laneIndex),
              directory,
              lane,
              seat,
              firstIntactOffset,
              counters,
              SystemNanoClock.INSTANCE));
    }
    var signal = new WakeUpSignal(RESTORER_INTERVAL_NANOS);
    AgentThreads threads = resources.add(new AgentThreads());
    if (!restorers.isEmpty()) {
      threads.startWithShortSlice(new CompositeAgent(restorers), signal);
    }
    threads.startWithShortSlice(
        new LaneFileMonitor(lanes, watcher, lanesByWatchId, signal::signal),
        NoOpIdleStrategy.INSTANCE);
    BusErrors.retryFaultingAccesses();
  }

  /** Leaves the lane in private memory, and keeps clients from opening or trusting its files. */
  private void reserveNetworkLane(MappedLane lane, int laneIndex, int seat) {
    lane.markDamaged();
    var unused = lane.populatePages();
    Path markerPath = LaneDirectory.getDetachedMarkerPath(directory, laneIndex, seat);
    try {
      Files.writeString(markerPath, LaneDirectory.NETWORK_MARKER);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot create " + markerPath, exception);
    }
  }

  private void renewWatches(int lane) {
    lanesByWatchId.forEachInt(
        (watchId, watchedLane) -> {
          if (watchedLane == lane) {
            watcher.reopenFile(watchId);
          }
        });
  }

  private DetachableMapping mapFile(
      int lane, String extension, AddressRange range, long sizeBytes) {
    Path path = LaneDirectory.getLanePath(directory, lane, extension);
    DetachableMapping mapping =
        resources.add(new DetachableMapping(path, range.getPartAddress(lane), sizeBytes));
    lanesByWatchId.put(watcher.watchFile(path), lane);
    return mapping;
  }
}
