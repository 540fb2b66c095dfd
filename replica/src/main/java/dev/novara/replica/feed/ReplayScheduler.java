package dev.novara.replica.feed;

import dev.novara.protocol.feed.FeedError;
import dev.novara.replica.storage.log.BlockLog;
import java.util.List;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * Gives each subscription a ring: the live one if that holds its next step, or else a replay's.
 * Subscriptions at nearby steps share a replay, which runs at the pace of the fastest. When slots
 * are short, the longest waiter goes first, and replays take turns.
 *
 * <p>A long step, such as a close, has each firm's records in one run, so the fastest subscriber is
 * one that has nothing to read. A replay then waits for the others, for one time slice each.
 */
@SuppressWarnings("ReferenceEquality") // Each replay is one object.
final class ReplayScheduler {
  private final FeedSettings settings;
  private final Applier applier;
  private final BlockLog log;
  private final FeedRecordRing liveRing;
  private final List<Replayer> replayers;
  private final AtomicCounter replayCount;
  private long previousCycleNanos;

  ReplayScheduler(
      FeedSettings settings,
      Applier applier,
      BlockLog log,
      List<Replayer> replayers,
      AtomicCounter replayCount) {
    this.settings = settings;
    this.applier = applier;
    this.log = log;
    liveRing = applier.getRing();
    this.replayers = replayers;
    this.replayCount = replayCount;
  }

  void assignRings(List<Subscription> subscriptions, long nowNanos) {
    boolean hasReader = false;
    boolean hasGateway = false;
    Subscription longestWaiter = null;
    for (int index = 0; index < subscriptions.size(); index++) {
      Subscription subscription = subscriptions.get(index);
      hasReader |= !subscription.isFinalityOnly();
      hasGateway |= subscription.isOfGateway();
      if (!assignRing(subscription, nowNanos)
          && (longestWaiter == null
              || subscription.getDetachedNanos() - longestWaiter.getDetachedNanos() < 0)) {
        longestWaiter = subscription;
      }
    }
    previousCycleNanos = nowNanos;
    applier.setHasSubscribers(hasReader);
    applier.setHasGateway(hasGateway);
    Replayer available = stopUnusedReplays(nowNanos);
    if (longestWaiter != null && available != null) {
      startReplay(available, longestWaiter, subscriptions, nowNanos);
    }
  }

  /** Returns false if the subscription needs a new replay. */
  private boolean assignRing(Subscription subscription, long nowNanos) {
    if (!subscription.needsRecords()
        || (subscription.isAttached() && subscription.getReplay() == null)) {
      return true;
    }
    // A subscription leaves a replay only with a margin, or it would soon need another.
    int maxLag = liveRing.getCapacity() / (subscription.isAttached() ? 2 : 1);
    if (subscription.tryAttach(liveRing, maxLag, null)) {
      return true;
    }
    Replay replay = subscription.getReplay();
    FeedError error = replay == null ? null : replay.error;
    if (replay != null && error != null) {
      subscription.detach(nowNanos);
      // A later step may follow a later snapshot, so the error is certain only for the first.
      if (subscription.getNextStep() == replay.firstStep) {
        subscription.fail(error);
      }
      return true;
    }
    if (replay == null || !subscription.isAttached()) {
      replay = joinReplay(subscription);
    }
    if (replay == null) {
      return false;
    }
    replay.hasSubscriber = true;
    if (subscription.isAttached()) {
      recordPosition(replay, subscription, nowNanos - previousCycleNanos);
    }
    return true;
  }

  private void recordPosition(Replay replay, Subscription subscription, long elapsedNanos) {
    long position = subscription.getPosition();
    replay.hasReachedSubscriber |= !subscription.isAwaitingPosition();
    replay.maxPosition = Math.max(replay.maxPosition, position);
    // The replayer writes up to half a ring ahead of its read position.
    if (replay.ring.getEndPosition() - position > replay.ring.getCapacity() / 4
        && subscription.tryHoldReplay(replay.ring, getSliceNanos(replay), elapsedNanos)) {
      replay.holdPosition = Math.min(replay.holdPosition, position);
    }
  }

  /** A slice is at least as long as its start-up, so half of a slot's time is useful. */
  private long getSliceNanos(Replay replay) {
    return Math.max(settings.replaySliceNanos(), replay.startUpNanos);
  }

  private @Nullable Replay joinReplay(Subscription subscription) {
    long step = subscription.getNextStep();
    for (int index = 0; index < replayers.size(); index++) {
      Replay replay = replayers.get(index).getReplay();
      if (replay == null || replay.error != null) {
        continue;
      }
      if (replay.isDelivering) {
        if (isNear(replay.ring.getCompleteStep(), subscription)
            && !isBehindArchiveRead(replay.ring.getCompleteStep() + 1, step)
            && subscription.tryAttach(replay.ring, Integer.MAX_VALUE, replay)) {
          return replay;
        }
      } else if (step >= replay.firstStep
          && isNear(replay.firstStep, subscription)
          && !isBehindArchiveRead(replay.firstStep, step)) {
        subscription.awaitReplay(replay);
        return replay;
      }
    }
    subscription.awaitReplay(null);
    return null;
  }

  /**
   * Returns a replayer that is idle, or else one whose time slice has ended. It skips one that a
   * hung archive may block.
   */
  private @Nullable Replayer stopUnusedReplays(long nowNanos) {
    Replayer available = null;
    for (int index = 0; index < replayers.size(); index++) {
      Replayer replayer = replayers.get(index);
      Replay replay = replayer.getReplay();
      if (replay == null || !replay.hasSubscriber) {
        replayer.stopReplay();
        available = replayer.isReadingArchive() ? available : replayer;
        continue;
      }
      replay.hasSubscriber = false;
      replay.readPosition = Math.min(replay.maxPosition, replay.holdPosition);
      replay.holdPosition = Long.MAX_VALUE;
      replayer.getSignal().signal();
      if (replay.hasReachedSubscriber && !replay.isSliceStarted) {
        replay.isSliceStarted = true;
        replay.startUpNanos = nowNanos - replay.startNanos;
      }
      boolean isSliceEnded =
          replay.isSliceStarted
              ? nowNanos - replay.startNanos >= replay.startUpNanos + getSliceNanos(replay)
              : replay.isAwaitingArchive
                  && nowNanos - replay.startNanos >= settings.replaySliceNanos();
      if (available == null && isSliceEnded && !replayer.isReadingArchive()) {
        available = replayer;
      }
    }
    return available;
  }

  private void startReplay(
      Replayer replayer, Subscription waiter, List<Subscription> subscriptions, long nowNanos) {
    long firstStep = waiter.getNextStep();
    Replay preempted = replayer.getReplay();
    for (Subscription other : subscriptions) {
      if (other.isWaiting()
          && isNear(other.getNextStep(), waiter)
          && !isBehindArchiveRead(other.getNextStep(), waiter.getNextStep())) {
        firstStep = Math.min(firstStep, other.getNextStep());
      } else if (preempted != null && other.getReplay() == preempted) {
        other.preempt(preempted.isDelivering ? preempted.ring.getCompleteStep() : 0, nowNanos);
      }
    }
    Replay replay = replayer.startReplay(firstStep, nowNanos);
    // They join at once, because a replay that fails before the next duty cycle cannot be joined.
    for (Subscription other : subscriptions) {
      if (other.isWaiting() && other.getNextStep() == firstStep) {
        other.awaitReplay(replay);
      }
    }
    replayCount.incrementRelease();
  }

  /**
   * Returns whether {@code subscription} should wait for a replay at {@code replayStep}. A replay
   * of its own can start at a later snapshot, and keeps its slot until it has reached the step.
   */
  private boolean isNear(long replayStep, Subscription subscription) {
    long step = subscription.getNextStep();
    long snapshotStep = applier.getSnapshotPosition().lastStep();
    long savedSteps = snapshotStep < step ? snapshotStep - replayStep : 0;
    return savedSteps <= settings.replayRingCapacity()
        && step - replayStep
            <= (subscription.isStarved()
                ? settings.replayRingCapacity()
                : settings.snapshotIntervalSteps());
  }

  /** Returns whether {@code step} is in the log, but a replay must read the archive to reach it. */
  private boolean isBehindArchiveRead(long nextReplayStep, long step) {
    return log.isStepPruned(nextReplayStep) && !log.isStepPruned(step);
  }
}
