package dev.novara.gateway.upgrade;

import dev.novara.client.HistoryVerifier;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.gateway.log.FinalStepReader;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.feed.ControlState;
import dev.novara.protocol.feed.FeedStep;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the firms of an {@link OldStore} to the log, each with the steps that the store has not
 * reported. It skips those whose state the log already has, so it can be repeated.
 */
public final class StoreImport {
  private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A marker is a cancel with this id. Its target has the tag, and a time that its store had
  // committed.
  private static final long MARKER_ID = 1;
  private static final long MARKER_TAG = 0x4604L << 48;
  private static final long MARKER_TIME_MASK = (1L << 48) - 1;

  private record LaneImport(OldStore.Lane lane, HistoryVerifier history) {}

  private final OldStore store;
  private final int laneCount;
  private final SessionContext context;
  private final Supplier<CompletableFuture<ControlState>> controlQuery;
  private final Map<Integer, LaneImport> lanes = new HashMap<>();
  private final Map<Integer, FirmImport> firms = new HashMap<>();
  private final FinalStepReader reader;
  private CompletableFuture<ControlState> controls;
  private long retryNanos;

  /** The step of {@link #controls}. No bind starts before the feed has reached it. */
  private long startStep = Long.MAX_VALUE;

  private boolean hasWork;

  /**
   * @param isImportedLane takes a lane that the store has held, and whether it has released it
   *     since
   * @param controlQuery asks for the firms' registrations
   */
  public StoreImport(
      OldStore store,
      int laneCount,
      BiPredicate<Integer, Boolean> isImportedLane,
      SessionContext context,
      Supplier<CompletableFuture<ControlState>> controlQuery) {
    this.store = store;
    this.laneCount = laneCount;
    this.context = context;
    this.controlQuery = controlQuery;
    var codec = new CommitCodec();
    for (int index = 0; index < laneCount; index++) {
      OldStore.Lane lane = store.findLane(index);
      if (lane != null && isImportedLane.test(index, lane.isReleased())) {
        addLane(lane, codec);
      }
    }
    reader =
        new FinalStepReader(firms.keySet().stream().mapToInt(Integer::intValue)) {
          @Override
          public void onStep(FeedStep step) {
            if (step.getType() == OrderType.CANCEL && step.getClientOrderId() == MARKER_ID) {
              checkMarker(step);
            } else {
              super.onStep(step);
            }
          }

          @Override
          public void onFinality(long finalStep, EpochHistory history) {
            lanes.values().forEach(lane -> lane.history.verifyFinality(finalStep, history));
          }
        };
    controls = controlQuery.get();
    OptionalLong firstStep =
        lanes.values().stream().mapToLong(lane -> lane.lane.resumePoint().getStep()).min();
    if (firstStep.isPresent()) {
      // An idle venue's feed reports no progress.
      reader.onProgress(firstStep.getAsLong() - 1);
      context.log().subscribe(firstStep.getAsLong(), reader);
    }
  }

  public Set<Integer> getFirms() {
    return firms.keySet();
  }

  /**
   * Returns the incomplete firms if each of them waits for the end of a binary session, or null.
   */
  public @Nullable Set<Integer> findWaitingFirms() {
    if (!firms.values().stream().allMatch(firm -> firm.isComplete() || firm.isInUse())) {
      return null;
    }
    return firms.entrySet().stream()
        .filter(entry -> !entry.getValue().isComplete())
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  public boolean isComplete() {
    return firms.values().stream().allMatch(FirmImport::isComplete);
  }

  /**
   * Waits briefly, and returns a work count.
   *
   * @throws NovaraException if the store does not fit the log, or the log lacks steps that it needs
   */
  public int poll() {
    int workCount = pollLog() + context.link().poll();
    pollControls();
    long completeStep = startStep == Long.MAX_VALUE ? -1 : reader.getCompleteStep();
    for (LaneImport lane : lanes.values()) {
      completeStep = Math.min(completeStep, lane.history.getVerifiedStep());
    }
    for (FinalStepReader.Entry entry; (entry = reader.pollEntry(completeStep)) != null; ) {
      addEntry(entry);
    }
    if (completeStep >= startStep) {
      for (FirmImport firm : firms.values()) {
        workCount += firm.poll(completeStep);
      }
    }
    hasWork = workCount > 0;
    return workCount;
  }

  private void addLane(OldStore.Lane lane, CommitCodec codec) {
    long usedStep = lane.resumePoint().getStep() - 1;
    for (int number : lane.firms()) {
      var firm = new FirmImport(number, store, lane, context, codec);
      firms.put(number, firm);
      usedStep = Math.max(usedStep, firm.getAppliedStep());
    }
    lanes.put(
        lane.index(), new LaneImport(lane, new HistoryVerifier(lane.resumePoint(), usedStep)));
  }

  private int pollLog() {
    try {
      return context.log().poll(hasWork ? 0 : WAIT_NANOS);
    } catch (HistoryDivergedException exception) {
      throw new NovaraException(
          "the venue has lost the steps after %d, which %s includes: move that directory away, and start the gateway again"
              .formatted(exception.getLastCommonStep(), store.getDirectory()),
          exception);
    } catch (FeedException exception) {
      throw new NovaraException(
          "cannot read the steps that %s has not reported: %s"
              .formatted(store.getDirectory(), exception.getMessage()),
          exception);
    }
  }

  private void pollControls() {
    if (startStep != Long.MAX_VALUE || !controls.isDone()) {
      return;
    }
    if (!controls.isCompletedExceptionally()) {
      startStep = controls.resultNow().step();
      for (ControlState.Firm state : controls.resultNow().firms()) {
        FirmImport firm = firms.get(state.firm());
        if (firm != null) {
          firm.setTimeoutNanos(state.disconnectTimeoutNanos());
        }
      }
    } else if (retryNanos == 0 || context.clock().nanoTime() - retryNanos >= 0) {
      retryNanos = context.clock().nanoTime() + RETRY_NANOS;
      controls = controlQuery.get();
    }
  }

  private void addEntry(FinalStepReader.Entry entry) {
    FirmImport firm = firms.get(entry.firm());
    LaneImport lane = lanes.get(entry.firm() % laneCount);
    if (firm == null || lane == null || entry.step() < lane.lane.resumePoint().getStep()) {
      return;
    }
    FinalStep step = entry.finalStep();
    if (step == null) {
      firm.addRecord(entry.step(), entry.record());
      return;
    }
    if (step.disconnectTimeoutNanos >= 0 && step.step > startStep) {
      firm.setTimeoutNanos(step.disconnectTimeoutNanos);
    }
    firm.addStep(step);
  }

  /**
   * The markers in a released lane are those of another gateway, unless the store is an old copy.
   */
  private void checkMarker(FeedStep step) {
    LaneImport lane = lanes.get(step.getFirm() % laneCount);
    long timeMillis = step.getTargetOrderId() & MARKER_TIME_MASK;
    if (lane != null
        && (step.getTargetOrderId() & ~MARKER_TIME_MASK) == MARKER_TAG
        && step.getStep() >= lane.lane.resumePoint().getStep()
        && timeMillis > lane.lane.markerMillis()
        && (store.mayBeOldCopy() || !lane.lane.isReleased())) {
      throw new NovaraException(
          "%s is an old copy, without the commit of %s in the venue's log, and would repeat reports: put the latest one back, or move it away"
              .formatted(store.getDirectory(), Instant.ofEpochMilli(timeMillis)));
    }
  }
}
