package dev.novara.sequencer.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.book.VenueControls;
import dev.novara.platform.process.Counters;
import dev.novara.protocol.VenueSettings;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.sequencer.ingress.FirmSession.Reservation;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** Firm 0 belongs to shard 0, and a former leader has bound it for client 1 at shard 1. */
final class SessionBinderTest {
  private static final IngressTiming TIMING = new IngressTiming(1_000, 1_000_000, 1_000_000);
  private static final int EPOCH = 2;
  private static final long SESSION_ID = 7;

  private final MisroutedReservations reservations = new MisroutedReservations();
  private final GatewayLink ownLink = new GatewayLink(0, null, null, TIMING, 0);
  private final GatewayLink otherLink = new GatewayLink(0, null, null, TIMING, 0);
  private final SessionBinder ownBinder = createBinder(0, ownLink);
  private final SessionBinder otherBinder = createBinder(1, otherLink);

  SessionBinderTest() {
    otherBinder.onReserve(0, new Reservation(otherLink, SESSION_ID, 1, EPOCH - 1, 10));
  }

  @Test
  void reservationAtAnotherShardAdmitsOnlyItsClient() {
    assertThat(tryBind(2)).isFalse();
    assertThat(tryBind(1)).isTrue();
  }

  @Test
  void reservationAtAnotherShardEndsAtItsGatewaysRequest() {
    otherBinder.onReservationEnd(otherLink, SESSION_ID, 0);
    assertThat(tryBind(2)).isTrue();
  }

  @Test
  void reservationAtAnotherShardEndsWithItsLink() {
    otherBinder.onLinkClosed(otherLink);
    assertThat(tryBind(2)).isTrue();
  }

  /** Answers the binder's first challenge. */
  private boolean tryBind(long clientId) {
    for (long token : new long[] {0, (long) EPOCH << Integer.SIZE | 1}) {
      ownBinder.onBind(ownLink, 1, 0, token, clientId, 0, BindMode.IF_UNUSED, false, 0);
    }
    return ownBinder.hasOpenBinds();
  }

  private SessionBinder createBinder(int shard, GatewayLink link) {
    var binder =
        new SessionBinder(
            new IngressShards(2, 0b11, 2),
            shard,
            _ -> false,
            () -> new GatewayLink[] {link},
            reservations,
            new VenueControls(new VenueSettings(2, 2, 10)),
            TIMING,
            new ArrayDeque<>(),
            new IngressCounters(Counters.createInMemory(), shard),
            0);
    binder.changeEpoch(EPOCH, 0);
    return binder;
  }
}
