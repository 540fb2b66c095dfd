package dev.novara.client;

import dev.novara.book.OrderBook;
import dev.novara.consensus.proposer.QuorumBarrier;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.ControlBlock;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventSettings;
import dev.novara.protocol.lane.LaneLayout;
import dev.novara.protocol.lane.LaneSettings;
import dev.novara.protocol.lane.SharedMemory;
import dev.novara.sequencer.control.VenueController;
import dev.novara.sequencer.publish.EventPublisher;
import dev.novara.sequencer.publish.FinalityPublisher;
import dev.novara.sequencer.round.AdmissionGate;
import dev.novara.sequencer.round.Guard;
import dev.novara.sequencer.round.RoundEngine;
import dev.novara.sequencer.round.StepQueue;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import org.agrona.concurrent.CachedNanoClock;

/**
 * Two hosts with the production round engine, guard and publishers on one thread. The test plays
 * the consensus protocol: it decides which steps become final, and where an epoch ends.
 */
final class ScriptedVenue implements AutoCloseable {
  static final int HOST_COUNT = 2;
  static final int SEAT_COUNT = 2;
  static final int LANE_COUNT = 2;
  static final int FIRM_COUNT = 4;
  static final int REQUEST_CAPACITY = 16;
  static final int FINALITY_BOUND_NANOS = 2_000_000;
  static final int TICK_NANOS = 20_000;
  static final VenueSettings VENUE = new VenueSettings(LANE_COUNT, FIRM_COUNT, 512);
  static final LaneSettings SETTINGS =
      new LaneSettings(VENUE, SEAT_COUNT, 200_000, FINALITY_BOUND_NANOS, REQUEST_CAPACITY);

  final CachedNanoClock clock = new CachedNanoClock();
  final ReferenceLog log = new ReferenceLog(VENUE);
  final Counters counters = Counters.createInMemory();
  private final Arena arena = Arena.ofConfined();
  private final SharedMemory memory;
  private final Host[] hosts = new Host[HOST_COUNT];
  private final OrderBook book = new OrderBook(VENUE);
  private final StepBatch steps = new StepBatch(256);
  private final EventBatch events = new EventBatch(256);
  private EpochHistory history = EpochHistory.EMPTY;
  private long finalStep;
  private AdmissionGate gate;
  private RoundEngine engine;
  private StepQueue queue;
  private EventPublisher publisher;
  private VenueController controller;
  private int activeHost;
  private int activeSeat;
  private boolean isLogging = true;
  private boolean isSequencerStopped;
  private int directoryCount;
  private int restoreCount;
  int initialPromise;

  private final class Host {
    final ControlBlock control;
    final long[] laneAddresses = LaneLayout.allocateLanes(arena, SETTINGS);
    final EventFiles files;
    final Guard guard;
    final FinalityPublisher[] publishers = new FinalityPublisher[SEAT_COUNT];
    boolean isRunning = true;
    boolean isCurrent;

    Host(int eventCapacity) {
      long address = arena.allocate(ControlBlock.SIZE_BYTES, 64).address();
      control =
          ControlBlock.initialize(memory, address, SETTINGS, ++directoryCount, 0, clock.nanoTime());
      files =
          EventFiles.allocate(arena, new EventSettings(LANE_COUNT, SEAT_COUNT, eventCapacity, 256));
      guard = new Guard(control, 0, clock, counters, null);
      for (int seat = 0; seat < SEAT_COUNT; seat++) {
        publishers[seat] = new FinalityPublisher(files, seat);
      }
    }
  }

  /** Starts epoch 1 on seat 0 of host 0. */
  ScriptedVenue(int eventCapacity) {
    this(eventCapacity, SharedMemory.DIRECT);
  }

  /** All accesses to the control blocks and the lanes go through {@code memory}. */
  ScriptedVenue(int eventCapacity, SharedMemory memory) {
    this.memory = memory;
    clock.update(1_000_000_000);
    for (int host = 0; host < HOST_COUNT; host++) {
      hosts[host] = new Host(eventCapacity);
    }
    failOver(0, 0, 0);
    publishFinality();
    tick();
  }

  MemorySegment allocateState(LaneClientOptions options) {
    return arena.allocate(LaneMemory.getStateBytes(SETTINGS, options), 64);
  }

  LaneClient openClient(
      int host, int lane, MemorySegment state, LaneListener listener, LaneClientOptions options) {
    return new LaneClient(createMemory(host, lane, state), clock, listener, options);
  }

  LaneMemory createMemory(int host, int lane, MemorySegment state) {
    return new LaneMemory(
        hosts[host].control,
        hosts[host].files,
        lane,
        hosts[host].laneAddresses[lane],
        state.address(),
        state.byteSize());
  }

  /** Runs {@code action}, and reverts its store to the tail word of {@code lane} on host 0. */
  void runWithoutTailStore(int lane, Runnable action) {
    long tailAddress = hosts[0].laneAddresses[lane] + LaneLayout.getTailOffset(lane);
    long tailWord = SharedMemory.DIRECT.getLong(tailAddress);
    action.run();
    SharedMemory.DIRECT.putLong(tailAddress, tailWord);
  }

  /** Crashes the active sequencer, and starts the next epoch after {@code lastSurvivingStep}. */
  void failOver(int host, int seat, long lastSurvivingStep) {
    log.truncate(lastSurvivingStep);
    book.reset();
    book.applyAll(log.getSteps());
    int epoch = Math.max(history.getLastEpoch(), initialPromise) + 1;
    history =
        history.withEntry(
            new EpochHistory.Entry(epoch, lastSurvivingStep + 1, epoch, restoreCount));
    finalStep = lastSurvivingStep;
    activeHost = host;
    activeSeat = seat;
    Host target = hosts[host];
    gate = new AdmissionGate();
    gate.setStepLimit(Long.MAX_VALUE);
    queue = new StepQueue(1024);
    engine =
        new RoundEngine(
            target.control, target.laneAddresses, seat, book, queue, gate, clock, counters, null);
    target.publishers[seat] = new FinalityPublisher(target.files, seat);
    publisher = new EventPublisher(target.files, seat);
    publisher.startEpoch(epoch, lastSurvivingStep + 1);
    controller =
        new VenueController(
            Map.of(),
            book.getControls(),
            engine::requestVenueStep,
            engine.getRegistrationGate(),
            new OpenBarrier(),
            (_, _, _, _) -> {},
            target.files,
            target.control.wrapDueCancels(),
            SETTINGS,
            counters);
    controller.getInitialLimits().requestMissingLimit(epoch);
    engine.activate(epoch);
  }

  /** This venue has no blocks, and never runs a sequencer that was replaced. */
  private static final class OpenBarrier implements QuorumBarrier {
    @Override
    public long requestBlock() {
      return 0;
    }

    @Override
    public boolean isBlockFinal(long blockIndex) {
      return true;
    }
  }

  /**
   * Replaces the lane directories, and starts an epoch after {@code lastStep}. None is published.
   */
  void reboot(long lastStep) {
    for (int host = 0; host < HOST_COUNT; host++) {
      hosts[host] = new Host(hosts[host].files.getSettings().ringCapacity());
    }
    failOver(0, 0, lastStep);
  }

  /** Reboots from a backup with {@code backupHistory} that ends at {@code lastStep}. */
  void restoreBackup(EpochHistory backupHistory, long lastStep) {
    history = backupHistory;
    initialPromise =
        Incarnations.getInitialPromise(Incarnations.getGeneration(history.getLastEpoch()) + 1);
    restoreCount++;
    reboot(lastStep);
  }

  /** Publishes an earlier position on host 0, as a sequencer does while it catches up. */
  void publishEarlierPosition(long step, EpochHistory earlierHistory) {
    hosts[0].publishers[0].publish(step, earlierHistory);
  }

  /** Publishes the heartbeat of a sequencer on {@code host} that reaches no replica. */
  void publishCutOffHeartbeat(int host) {
    hosts[host].publishers[0].publishHeartbeat(clock.nanoTime(), false);
  }

  void requestControlStep(ControlStep step) {
    engine.requestVenueStep(step.getHeader(), 0, step.value(), step.getPriceQuantity());
  }

  /** Stops recording steps, so that the venue allocates nothing. */
  void disableLog() {
    isLogging = false;
  }

  /** Stops or starts a host's guard, heartbeats and finality records. */
  void setHostRunning(int host, boolean isRunning) {
    hosts[host].isRunning = isRunning;
  }

  ControlBlock getControl() {
    return hosts[activeHost].control;
  }

  /** Closes the admission gate, as a stalled quorum does. */
  void closeGate() {
    gate.setStepLimit(0);
  }

  /** Stops or starts the rounds. The guards keep answering BUSY, and the standby keeps running. */
  void setSequencerStopped(boolean isStopped) {
    isSequencerStopped = isStopped;
  }

  /** Advances the clock, and runs one round, the encoder's publication and the guards. */
  void tick() {
    clock.advance(TICK_NANOS);
    if (hosts[activeHost].isRunning && !isSequencerStopped) {
      controller.poll(clock.nanoTime(), history.getLastEpoch(), finalStep, history);
      engine.doWork();
      steps.setCount(0);
      events.setCount(0);
      queue.drain(steps, events);
      publisher.publish(events);
      if (isLogging) {
        log.append(history.getLastEpoch(), steps);
      }
    }
    for (Host host : hosts) {
      if (host.isRunning) {
        host.guard.doWork();
        int seat = isSequencerStopped ? 1 - activeSeat : activeSeat;
        host.publishers[seat].publishHeartbeat(clock.nanoTime(), host.isCurrent);
      }
    }
  }

  /** Runs the replication thread's controller with a clock reading from before a preemption. */
  void pollController(long nowNanos) {
    controller.poll(nowNanos, history.getLastEpoch(), finalStep, history);
  }

  /** Makes {@code step} final on the replicas, without telling any seat. */
  void finalizeStep(long step) {
    finalStep = Math.max(finalStep, step);
  }

  /** Publishes the final position on the active seat's index of every running host. */
  void publishFinality() {
    for (int host = 0; host < HOST_COUNT; host++) {
      publishFinality(host, activeSeat);
    }
  }

  void publishFinality(int host, int seat) {
    if (hosts[host].isRunning) {
      hosts[host].publishers[seat].publish(finalStep, history);
      hosts[host].isCurrent = true;
    }
  }

  void finalizeAll() {
    finalizeStep(isLogging ? log.getLastStep() : book.getLastStep());
    publishFinality();
  }

  long getFinalStep() {
    return finalStep;
  }

  EpochHistory getHistory() {
    return history;
  }

  int getActiveSeat() {
    return activeSeat;
  }

  /** Returns the address of a lane's request file on the active host. */
  long getLaneAddress(int lane) {
    return hosts[activeHost].laneAddresses[lane];
  }

  EventFiles getEventFiles() {
    return hosts[activeHost].files;
  }

  int getActiveHost() {
    return activeHost;
  }

  @Override
  public void close() {
    book.close();
    log.close();
    arena.close();
  }
}
