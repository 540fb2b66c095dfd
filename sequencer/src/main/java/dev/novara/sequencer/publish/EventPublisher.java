package dev.novara.sequencer.publish;

import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventWords;
import java.util.Arrays;

/**
 * Writes book events to the event rings of one seat. It never waits for a client. One thread uses
 * it, and publishes all events of a step before it hands that step to replication: clients infer
 * from a final step that its events are in the rings.
 */
public final class EventPublisher {
  private final EventRing[] rings;
  private final long[] tails;

  /** By lane: a step after which it has had no event. */
  private final long[] lastEventSteps;

  private final RingDamage damage;
  private final byte[] laneByFirm = new byte[Limits.MAX_FIRMS];
  private final int publishIntervalMask;
  private final EventWords.Consumer appender = this::appendForFirm;
  private long unpublishedLanes;
  private int epoch;

  /** Creates a publisher for memory that cannot be damaged. */
  public EventPublisher(EventFiles files, int seat) {
    this(files, seat, new RingDamage(files.getFinalityRecord(seat)));
  }

  /** Continues after the entries that earlier processes published on {@code seat}. */
  public EventPublisher(EventFiles files, int seat, RingDamage damage) {
    this.damage = damage;
    rings = new EventRing[files.getSettings().laneCount()];
    tails = new long[rings.length];
    lastEventSteps = new long[rings.length];
    for (int lane = 0; lane < rings.length; lane++) {
      rings[lane] = files.getRing(lane, seat);
      tails[lane] = rings[lane].getTail();
    }
    for (int firm = 0; firm < laneByFirm.length; firm++) {
      laneByFirm[firm] = (byte) (firm % rings.length);
    }
    publishIntervalMask = rings[0].getUnpublishedLimit() - 1;
  }

  /**
   * Tells every lane that this seat serves {@code epoch}. Call it before the epoch's first step.
   */
  public void startEpoch(int epoch, long firstStep) {
    if (epoch <= this.epoch) {
      throw new IllegalStateException("epoch " + epoch + " does not follow epoch " + this.epoch);
    }
    this.epoch = epoch;
    Arrays.fill(lastEventSteps, firstStep - 1);
    for (int lane = 0; lane < rings.length; lane++) {
      appendStartMarker(lane);
    }
    publishTails(firstStep - 1);
  }

  /** Restarts the rings of lanes that were repaired. Call it in each duty cycle of an epoch. */
  public void restartRepairedRings() {
    if (!damage.hasRepairedLanes()) {
      return;
    }
    for (long lanes = damage.beginRestart(); lanes != 0; lanes &= lanes - 1) {
      int lane = Long.numberOfTrailingZeros(lanes);
      tails[lane] = rings[lane].discardEntries(tails[lane]);
      appendStartMarker(lane);
      publishTails(lastEventSteps[lane]);
    }
    damage.completeRestart();
  }

  /** Publishes all of {@code events}, which belong to committed steps of the current epoch. */
  public void publish(EventBatch events) {
    for (int index = 0, count = events.getCount(); index < count; index++) {
      EventWords.split(epoch, events, index, appender);
    }
    if (events.getCount() > 0) {
      publishTails(events.getStep(events.getCount() - 1));
    }
  }

  private void appendStartMarker(int lane) {
    long header = EventWords.packHeader(epoch, 0, EventWords.EPOCH_START, 0);
    append(lane, header, lastEventSteps[lane], 0, 0);
  }

  private void appendForFirm(long header, long step, long orderId, long priceQuantity) {
    append(laneByFirm[EventWords.unpackFirm(header)], header, step, orderId, priceQuantity);
  }

  private void append(int lane, long header, long step, long orderId, long priceQuantity) {
    long index = tails[lane]++;
    rings[lane].putEntry(index, header, step, orderId, priceQuantity);
    unpublishedLanes |= 1L << lane;
    if ((index + 1 & publishIntervalMask) == 0) {
      rings[lane].publishTail(index + 1);
    }
  }

  private void publishTails(long lastStep) {
    for (; unpublishedLanes != 0; unpublishedLanes &= unpublishedLanes - 1) {
      int lane = Long.numberOfTrailingZeros(unpublishedLanes);
      rings[lane].publishTail(tails[lane]);
      lastEventSteps[lane] = lastStep;
    }
  }
}
