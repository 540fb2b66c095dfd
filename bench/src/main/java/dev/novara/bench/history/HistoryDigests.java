package dev.novara.bench.history;

import dev.novara.bench.load.Fingerprints;
import dev.novara.protocol.EventBatch;
import dev.novara.protocol.Limits;
import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.ResultCode;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.lane.EventWords;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The digests of the final results and events of every lane, as one side of the check saw them. */
public final class HistoryDigests {
  private static final int MAX_WINDOW_COUNT = 4096;
  private static final long REQUEST_HEADER_MASK = 0xFF_FFFF;

  private final int[] laneByFirm;
  private final StepDigest[] results;
  private final StepDigest[] events;
  private boolean isLimitedToFix;
  private final EventWords.Consumer eventConsumer = this::addEvent;

  /** Covers the steps after {@code baseStep}. {@code expectedStepCount} only sizes the windows. */
  public HistoryDigests(VenueSettings venue, long baseStep, long expectedStepCount) {
    this(venue.laneCount(), baseStep, expectedStepCount);
  }

  /** With a {@code laneCount} of all firms, each firm has digests of its own. */
  public HistoryDigests(int laneCount, long baseStep, long expectedStepCount) {
    int windowShift = Long.SIZE - Long.numberOfLeadingZeros(expectedStepCount / MAX_WINDOW_COUNT);
    laneByFirm = IntStream.range(0, Limits.MAX_FIRMS).map(firm -> firm % laneCount).toArray();
    results = createDigests(laneCount, baseStep, windowShift);
    events = createDigests(laneCount, baseStep, windowShift);
  }

  /** Digests only what FIX reports state: accepted requests and fills, without their epoch. */
  public void limitToFixReports() {
    isLimitedToFix = true;
  }

  /** Reports where these digests of the clients differ from {@code replayed}. */
  public void compareWithReplay(HistoryDigests replayed, Violations violations) {
    for (int lane = 0; lane < results.length; lane++) {
      results[lane].compareWithReplay(
          replayed.results[lane], "lane " + lane + ": the final results", violations);
      events[lane].compareWithReplay(
          replayed.events[lane], "lane " + lane + ": the final events", violations);
    }
  }

  StepDigest getResults(int lane) {
    return results[lane];
  }

  StepDigest getEvents(int lane) {
    return events[lane];
  }

  /** Adds a step of the log, given as its {@link StepBatch} words and its first response. */
  void addStep(
      int epoch,
      long step,
      long header,
      long id,
      long targetId,
      long priceQuantity,
      int resultCode,
      long detail) {
    // No client has a response to the venue's own steps, or to the probe with the id 0 by which the
    // library recovers on a new lane directory.
    int type = StepBatch.unpackType(header);
    if (isLimitedToFix) {
      addFixStep(step, header, id, targetId, priceQuantity, resultCode);
    } else if (type != OrderType.DISCONNECT_CANCEL
        && type != OrderType.CONTROL
        && resultCode != ResultCode.INVALID_ID) {
      long fingerprint =
          Fingerprints.hashResult(
              header & REQUEST_HEADER_MASK, id, targetId, priceQuantity, resultCode, detail);
      results[laneByFirm[StepBatch.unpackFirm(header)]].addItem(epoch, step, fingerprint);
    }
  }

  /** Adds book events to the digests of their makers' and takers' lanes. */
  void addEvents(int epoch, EventBatch batch) {
    for (int index = 0; index < batch.getCount(); index++) {
      EventWords.split(epoch, batch, index, eventConsumer);
    }
  }

  private void addFixStep(
      long step, long header, long id, long targetId, long priceQuantity, int resultCode) {
    int type = StepBatch.unpackType(header);
    int price = (int) priceQuantity;
    boolean isProbe =
        type == OrderType.IOC
            && price == Fingerprints.FIX_PROBE_PRICE
            && (StepBatch.unpackFlags(header) & OrderFlags.SELL) == 0
            && priceQuantity >>> Integer.SIZE == 1;
    if (type <= OrderType.REPLACE && !isProbe && !ResultCode.isRejection(resultCode)) {
      long fingerprint =
          type < OrderType.CANCEL
              ? Fingerprints.hashFixResult(id, price, (int) (priceQuantity >>> Integer.SIZE))
              : Fingerprints.hashFixResult(type == OrderType.REPLACE ? id : targetId, 0, 0);
      results[laneByFirm[StepBatch.unpackFirm(header)]].addItem(0, step, fingerprint);
    }
  }

  private void addEvent(long eventHeader, long step, long orderId, long priceQuantity) {
    int kind = EventWords.unpackKind(eventHeader);
    if (isLimitedToFix && kind != EventWords.MAKER_FILL && kind != EventWords.TAKER_FILL) {
      return;
    }
    long header = isLimitedToFix ? eventHeader & REQUEST_HEADER_MASK : eventHeader;
    events[laneByFirm[EventWords.unpackFirm(header)]].addItem(
        EventWords.unpackEpoch(header),
        step,
        Fingerprints.hashEvent(header, orderId, priceQuantity));
  }

  private static StepDigest[] createDigests(int laneCount, long baseStep, int windowShift) {
    return Stream.generate(() -> new StepDigest(baseStep, windowShift))
        .limit(laneCount)
        .toArray(StepDigest[]::new);
  }
}
