package dev.novara.sequencer.ingress;

import dev.novara.protocol.Limits;
import dev.novara.sequencer.ingress.FirmSession.Reservation;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The reservations that have arrived at another shard than their firm's, because their session was
 * bound at a sequencer with other network lanes. All ingress threads share it.
 */
final class MisroutedReservations {
  private final AtomicReferenceArray<@Nullable Reservation> reservationsByFirm =
      new AtomicReferenceArray<>(Limits.MAX_FIRMS);

  /** Its link belongs to another thread. */
  @Nullable Reservation findReservation(int firm) {
    return reservationsByFirm.get(firm);
  }

  void addReservation(int firm, Reservation reservation) {
    reservationsByFirm.updateAndGet(
        firm, other -> other != null && reservation.isOlderThan(other) ? other : reservation);
  }

  void removeReservation(int firm, Reservation reservation) {
    reservationsByFirm.compareAndSet(firm, reservation, null);
  }
}
