package dev.novara.gateway.lane;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.gateway.store.LogMarker;
import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.lang.System.Logger.Level;
import java.util.BitSet;

/** Finds the latest {@link LogMarker} in the feed of a lane, without opening the lane. */
final class MarkerSearch implements FeedListener {
  private static final System.Logger LOGGER = System.getLogger(MarkerSearch.class.getName());

  /** A backward search reads this many steps at a time. */
  private static final long RANGE_STEP_COUNT = 1 << 24;

  private final ClusterConfig config;
  private final int lane;

  /** Each probe tries the replicas in the same order, and skips those that timed out before. */
  private final BitSet timedOutAttempts = new BitSet();

  private long latestMarkerMillis;
  private long lastMarkerStep;
  private long lastMissingStep;
  private String lastFailure = "";
  private boolean isOutageLogged;

  interface StepReader {
    /**
     * Returns the first step that no replica serves, or else the exclusive {@code endStep}.
     *
     * @param isRetrying whether an absent replica gets the feed's 10 s, instead of one attempt
     */
    long readUntilMissingStep(long firstStep, long endStep, boolean isRetrying);
  }

  MarkerSearch(ClusterConfig config, int lane) {
    this.config = config;
    this.lane = lane;
  }

  /** Returns 0 if the steps that were read have no marker. */
  long getLatestMarkerMillis() {
    return latestMarkerMillis;
  }

  /** Returns 0 if the steps that were read have no marker. */
  long getLastMarkerStep() {
    return lastMarkerStep;
  }

  /**
   * Reads back from {@code lastStep} to a marker, a step that no replica has, or {@code minStep}.
   * Returns the step from which it has read all.
   */
  long searchBackwards(long minStep, long lastStep) {
    long firstStep = lastStep + 1;
    while (firstStep > minStep && lastMarkerStep == 0 && lastMissingStep == 0) {
      long endStep = firstStep;
      firstStep = Math.max(minStep, endStep - RANGE_STEP_COUNT);
      if (!tryReadSteps(firstStep, endStep - 1)) {
        throw new NovaraException("cannot read the lane's feed from step " + firstStep);
      }
    }
    return Math.max(firstStep, lastMissingStep + 1);
  }

  /** Returns whether a search has skipped steps that no replica has. */
  boolean hasMissingSteps() {
    return lastMissingStep != 0;
  }

  /**
   * Blocks until it has read {@code firstStep} to {@code lastStep}, except from the first to the
   * last that no replica has. Returns false if it must be repeated, as for a missing or revoked
   * key, or an archive that cannot be read.
   */
  boolean tryReadSteps(long firstStep, long lastStep) {
    try {
      long firstMissingStep = readUntilMissingStep(firstStep, lastStep + 1, true);
      if (firstMissingStep > lastStep) {
        return true;
      }
      lastMissingStep =
          findLastMissingStep(this::readUntilMissingStep, firstMissingStep, lastStep + 1);
      // The latest copy of a store that has held no lane needs none of these steps.
      LOGGER.log(
          Level.WARNING,
          "cannot check lane %d for the markers of a later store in steps %d to %d: %s"
              .formatted(lane, firstMissingStep, lastMissingStep, lastFailure));
      return true;
    } catch (NovaraException _) {
      return false;
    }
  }

  /** Returns a step that no replica serves, and has read all later ones before {@code endStep}. */
  static long findLastMissingStep(StepReader reader, long missingStep, long endStep) {
    long step = bisectSteps(reader, missingStep, endStep, false);
    return step == missingStep || reader.readUntilMissingStep(step, step + 1, true) == step
        ? step
        : bisectSteps(reader, missingStep, step, true);
  }

  /** No query returns the oldest archived step, so a binary search reads back to it. */
  private static long bisectSteps(
      StepReader reader, long missingStep, long endStep, boolean isRetrying) {
    long lastMissingStep = missingStep;
    for (long firstReadStep = endStep; firstReadStep - lastMissingStep > 1; ) {
      long middleStep = (lastMissingStep + firstReadStep) / 2;
      long unreadStep = reader.readUntilMissingStep(middleStep, firstReadStep, isRetrying);
      if (unreadStep < firstReadStep) {
        lastMissingStep = unreadStep;
      } else {
        firstReadStep = middleStep;
      }
    }
    return lastMissingStep;
  }

  private long readUntilMissingStep(long firstStep, long endStep, boolean isRetrying) {
    try (var feed =
        FeedClient.create(
            KeyDirectory.open(config.keyDirectory()).loadCredentials(Principal.ofLane(lane)),
            config.getFeedAddresses(),
            this)) {
      feed.subscribe(firstStep, FeedFilter.OWN_LANE, FeedClient.ANY_INCARNATION);
      try {
        while (feed.getCompleteStep() + 1 < endStep
            && (isRetrying || feed.getFailureCount() < config.replicas().size())) {
          if (isRetrying || feed.getCompleteStep() >= firstStep) {
            feed.poll(FeedClient.DEFAULT_TIMEOUT_NANOS);
          } else {
            probeReplica(feed, firstStep);
          }
        }
      } catch (FeedException exception) {
        String failure = String.valueOf(exception.getMessage());
        if (exception.isOutage() && !isOutageLogged) {
          isOutageLogged = true;
          LOGGER.log(
              Level.WARNING,
              "the first Logon on lane %d waits for an archive: %s".formatted(lane, failure));
        }
        if (exception.isKeyRevoked() || exception.isOutage()) {
          throw exception;
        }
        lastFailure = failure;
      }
      return Math.min(endStep, feed.getCompleteStep() + 1);
    }
  }

  /** Polls until the feed's current replica has served {@code step}, or is left. */
  private void probeReplica(FeedClient feed, long step) {
    int attemptIndex = feed.getFailureCount();
    long startNanos = System.nanoTime();
    if (timedOutAttempts.get(attemptIndex)) {
      feed.poll(0);
      feed.leaveReplica();
      return;
    }
    while (feed.getFailureCount() == attemptIndex && feed.getCompleteStep() < step) {
      feed.poll(FeedClient.DEFAULT_TIMEOUT_NANOS);
    }
    if (feed.getFailureCount() > attemptIndex
        && System.nanoTime() - startNanos >= FeedClient.DEFAULT_TIMEOUT_NANOS) {
      timedOutAttempts.set(attemptIndex);
    }
  }

  @Override
  public void onStep(FeedStep step) {
    latestMarkerMillis = Math.max(latestMarkerMillis, LogMarker.getTimeMillis(step));
    if (LogMarker.getTimeMillis(step) != 0) {
      lastMarkerStep = Math.max(lastMarkerStep, step.getStep());
    }
  }
}
