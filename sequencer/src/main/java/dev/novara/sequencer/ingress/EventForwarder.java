package dev.novara.sequencer.ingress;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.protocol.lane.EventFiles;
import dev.novara.protocol.lane.EventRing;
import dev.novara.protocol.lane.EventWords;
import org.jspecify.annotations.Nullable;

/** Copies the entries of a shard's event rings to the links of their firms' sessions. */
final class EventForwarder implements SessionBinder.EventResender {
  private final SessionBinder binder;
  private final long laneMask;
  private final @Nullable EventRing[] rings;

  /** By lane: the index of the next entry to forward. */
  private final long[] cursors;

  EventForwarder(EventFiles files, int seat, long laneMask, SessionBinder binder) {
    this.binder = binder;
    this.laneMask = laneMask;
    rings = new EventRing[files.getSettings().laneCount()];
    cursors = new long[rings.length];
    for (long mask = laneMask; mask != 0; mask &= mask - 1) {
      int lane = Long.numberOfTrailingZeros(mask);
      rings[lane] = files.getRing(lane, seat);
    }
  }

  /** Forwards all published events, and returns their count. */
  int forwardEvents() {
    int count = 0;
    for (long mask = laneMask; mask != 0; mask &= mask - 1) {
      int lane = Long.numberOfTrailingZeros(mask);
      EventRing ring = requireNonNull(rings[lane]);
      long tail = ring.getTail();
      for (long index = cursors[lane]; index < tail; index++, count++) {
        if (!tryForwardEntry(ring, index, null)) {
          binder.unbindSessions(
              session ->
                  session.state == FirmSession.State.BOUND && session.firm % rings.length == lane,
              UnbindCause.EVENTS_LOST);
          break;
        }
      }
      cursors[lane] = tail;
    }
    return count;
  }

  @Override
  public boolean resendEvents(FirmSession session, long step) {
    int lane = session.firm % rings.length;
    EventRing ring = requireNonNull(rings[lane]);
    long oldestIndex = ring.getOldestIndex(cursors[lane]);
    long index = cursors[lane] - 1;
    // The search ends at the latest at the epoch's start marker.
    while (index >= oldestIndex && ring.getWord(index, EventWords.STEP) > step) {
      index--;
    }
    boolean isComplete = ring.isRetained(index);
    while (isComplete && ++index < cursors[lane]) {
      isComplete = tryForwardEntry(ring, index, session);
    }
    return isComplete;
  }

  /** Returns false if the entry was overwritten. A {@code recipient} gets only its own entries. */
  private boolean tryForwardEntry(EventRing ring, long index, @Nullable FirmSession recipient) {
    long header = ring.getWord(index, EventWords.HEADER);
    long step = ring.getWord(index, EventWords.STEP);
    long orderId = ring.getWord(index, EventWords.ORDER_ID);
    long priceQuantity = ring.getWord(index, EventWords.PRICE_QUANTITY);
    if (!ring.isRetained(index)) {
      return false;
    }
    FirmSession session = binder.findBoundSession(EventWords.unpackFirm(header));
    if (session != null
        && session.link != null
        && (recipient == null || session.equals(recipient))
        && EventWords.unpackKind(header) != EventWords.EPOCH_START) {
      session
          .link
          .getWriter()
          .beginRecords(
              IngressMessages.EVENTS, session.firm, session.sessionId, IngressMessages.EVENT_BYTES)
          .putWord(header)
          .putWord(step)
          .putWord(orderId)
          .putWord(priceQuantity);
    }
    return true;
  }
}
