package dev.novara.sequencer.lanefile;

import dev.novara.platform.process.Counters;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.lane.LaneDirectory;
import dev.novara.protocol.lane.LaneFileReplacement;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * Repairs one lane's files after a modification, and detaches the lane if it cannot. It attaches a
 * detached lane once its files have been unmodified for its {@link DamageLimit}'s quiet time and
 * can be repaired. It also switches to the new files of a lane whose grant has ended.
 */
final class LaneFileRestorer implements Agent {
  /** A repair also fails if it overlaps the next truncation. */
  private static final int REPAIR_ATTEMPT_COUNT = 3;

  /** The files of a lane that is detached for longer get their sizes back after this quiet time. */
  private static final long MAX_RESIZE_DELAY_NANOS = 20_000_000_000L;

  private static final System.Logger LOGGER = System.getLogger(LaneFileRestorer.class.getName());

  private final MappedLane lane;
  private final LaneFileReplacement replacement;
  private final Runnable watchRenewal;
  private final int laneIndex;
  private final long firstIntactOffset;
  private final Path markerPath;
  private final AtomicCounter restoreCounter;
  private final AtomicCounter detachedCounter;
  private final NanoClock clock;
  private long quietStartNanos;
  private boolean isReplacing;

  /** Attaches the lane if its files can be repaired. */
  LaneFileRestorer(
      MappedLane lane,
      LaneFileReplacement replacement,
      Runnable watchRenewal,
      Path directory,
      int laneIndex,
      int seat,
      long firstIntactOffset,
      Counters counters,
      NanoClock clock) {
    this.clock = clock;
    this.lane = lane;
    this.replacement = replacement;
    this.watchRenewal = watchRenewal;
    this.laneIndex = laneIndex;
    this.firstIntactOffset = firstIntactOffset;
    markerPath = LaneDirectory.getDetachedMarkerPath(directory, laneIndex, seat);
    restoreCounter = counters.getCounter(LaneFileMappings.RESTORES, "lane", laneIndex);
    detachedCounter = counters.getCounter(LaneFileMappings.DETACHED, "lane", laneIndex);
    replacement.invalidateOldRing(firstIntactOffset);
    attachIfRepairable();
  }

  /** Returns 0, so that a client cannot keep this agent from sleeping. */
  @Override
  public int doWork() {
    boolean isModified = lane.consumeModification();
    if (replacement.consumeReplacement()) {
      beginReplacement();
    }
    if (isReplacing) {
      continueReplacement();
      return 0;
    }
    if (isModified && !lane.isDetached()) {
      repairLane();
    }
    if (!lane.isDetached()) {
      return 0;
    }
    if (detachedCounter.get() == 0) {
      reportDetachment();
    } else if (isModified) {
      quietStartNanos = clock.nanoTime();
    } else if (clock.nanoTime() - quietStartNanos >= lane.getDamageLimit().getQuietNanos()) {
      quietStartNanos = clock.nanoTime();
      if (lane.repairFiles()) {
        attachLane();
        LOGGER.log(Level.INFO, "lane " + laneIndex + " is attached again");
      }
    } else if (clock.nanoTime() - quietStartNanos >= MAX_RESIZE_DELAY_NANOS) {
      lane.restoreSizes();
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "lane-restorer";
  }

  private void attachIfRepairable() {
    if (lane.repairFiles()) {
      attachLane();
    } else {
      lane.markDamaged();
      reportDetachment();
    }
  }

  private void beginReplacement() {
    isReplacing = true;
    // The first write covers a crash after the detachment, and the second a restart of the ring.
    lane.invalidateRing(firstIntactOffset);
    lane.detachFiles();
    lane.invalidateRing(firstIntactOffset);
  }

  private void continueReplacement() {
    if (lane.isDraining()) {
      return;
    }
    try {
      lane.reopenFiles();
      watchRenewal.run();
    } catch (NovaraException exception) {
      if (detachedCounter.get() == 0) {
        LOGGER.log(Level.WARNING, exception.getMessage());
        reportDetachment();
      }
      return;
    }
    isReplacing = false;
    lane.getDamageLimit().clearCounts();
    attachIfRepairable();
    LOGGER.log(Level.INFO, "lane " + laneIndex + " has new files");
  }

  private void repairLane() {
    for (int attempt = 0; attempt < REPAIR_ATTEMPT_COUNT; attempt++) {
      if (lane.repairFiles() && lane.populatePages()) {
        lane.markRepaired();
        if (restoreCounter.incrementRelease() == 0) {
          LOGGER.log(
              Level.WARNING,
              "restored a file of lane %d after a write, truncation or hole; %s counts repeats"
                  .formatted(laneIndex, LaneFileMappings.RESTORES));
        }
        return;
      }
    }
    lane.detachFiles();
  }

  /** The monitor handles any damage since the repair. */
  private void attachLane() {
    lane.attachFiles();
    var unused = lane.populatePages();
    lane.markRepaired();
    try {
      Files.deleteIfExists(markerPath);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot delete " + markerPath + ": " + exception);
    }
    detachedCounter.setRelease(0);
  }

  /** The marker keeps a new client from opening a lane on which it would miss its fills. */
  private void reportDetachment() {
    quietStartNanos = clock.nanoTime();
    try {
      Files.write(markerPath, new byte[0]);
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "cannot create " + markerPath + ": " + exception);
    }
    detachedCounter.setRelease(1);
    var unused = lane.populatePages();
    LOGGER.log(
        Level.WARNING,
        "lane %d is detached: its files are modified repeatedly, or their file system is full"
            .formatted(laneIndex));
  }
}
