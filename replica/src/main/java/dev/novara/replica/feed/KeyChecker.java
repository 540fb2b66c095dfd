package dev.novara.replica.feed;

import dev.novara.book.VenueControls;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.RevocationList;
import dev.novara.replica.storage.BlockLog;
import java.util.function.LongFunction;
import org.agrona.collections.Object2LongHashMap;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.status.AtomicCounter;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the key of a firm or lane is current, on the feed server's thread.
 *
 * <p>A new incarnation may have lost the step of a revocation. It therefore accepts no such key
 * until it has a {@link RevocationList} that the operator has confirmed for it.
 */
final class KeyChecker {
  private static final long RELOAD_INTERVAL_NANOS = 200_000_000;

  /** The incarnation of a restored replica before its first epoch. */
  private static final long UNKNOWN_INCARNATION = -1;

  private final BlockLog log;
  private final VoterView voter;
  private final Applier applier;
  private final LongFunction<RevocationList> revocationLoader;
  private final NanoClock clock;
  private final AtomicCounter unconfirmedCounter;

  /** The highest key step that a connection has shown for each holder, in a later incarnation. */
  private final Object2LongHashMap<Principal> shownKeySteps = new Object2LongHashMap<>(0);

  private RevocationList revocations;
  private long nextReloadNanos;

  /**
   * @param revocationLoader returns the newest list, given the incarnation that needs it
   */
  KeyChecker(
      BlockLog log,
      VoterView voter,
      Applier applier,
      LongFunction<RevocationList> revocationLoader,
      NanoClock clock,
      AtomicCounter unconfirmedCounter) {
    this.log = log;
    this.voter = voter;
    this.applier = applier;
    this.revocationLoader = revocationLoader;
    this.clock = clock;
    this.unconfirmedCounter = unconfirmedCounter;
    revocations = revocationLoader.apply(0);
    nextReloadNanos = clock.nanoTime();
  }

  /** Loads the revocations again while they are not confirmed. */
  void updateRevocations() {
    long incarnation = findIncarnation();
    if (!revocations.isConfirmedFor(incarnation) && clock.nanoTime() - nextReloadNanos >= 0) {
      revocations = revocationLoader.apply(incarnation);
      if (!revocations.isConfirmedFor(incarnation)) {
        nextReloadNanos = clock.nanoTime() + RELOAD_INTERVAL_NANOS;
      }
    }
    unconfirmedCounter.setRelease(revocations.isConfirmedFor(incarnation) ? 0 : 1);
  }

  /**
   * Returns why the client's key is not the current one as of the applied step, or null. The book
   * holds a revocation before its step is in the ring, so no later record reaches the old key.
   */
  @Nullable FeedError checkKey(Principal client, long keyStep) {
    if (!client.role().isParticipant()) {
      return null;
    }
    long incarnation = findIncarnation();
    if (!revocations.isConfirmedFor(incarnation)) {
      return FeedError.KEYS_UNCONFIRMED;
    }
    // Only the operator can have issued a key, so it proves that the earlier ones were revoked.
    if (incarnation != 0 && keyStep > shownKeySteps.getValue(client)) {
      shownKeySteps.put(client, keyStep);
    }
    long appliedStep = applier.getAppliedStep();
    long knownKeyStep =
        Math.max(revocations.keySteps().getOrDefault(client, 0L), shownKeySteps.getValue(client));
    long currentKeyStep = Math.max(getLoggedKeyStep(client), knownKeyStep);
    if (keyStep == currentKeyStep) {
      return null;
    }
    return (keyStep > Math.max(currentKeyStep, appliedStep) || !applier.isFollowing())
        ? FeedError.NOT_SYNCED
        : FeedError.KEY_REVOKED;
  }

  private long getLoggedKeyStep(Principal client) {
    VenueControls controls = applier.getBook().getControls();
    return client.role() == Principal.Role.FIRM
        ? controls.getFirmKeyStep(client.index())
        : controls.getLaneKeyStep(client.index());
  }

  private long findIncarnation() {
    EpochHistory history = log.getEpochHistory();
    int generation =
        Incarnations.getGeneration(Math.max(voter.getPromisedEpoch(), history.getLastEpoch()));
    if (generation == 0) {
      return 0;
    }
    EpochHistory.Entry first = history.findFirstEntry(generation);
    return first == null ? UNKNOWN_INCARNATION : Incarnations.getId(first.epoch(), first.id());
  }
}
