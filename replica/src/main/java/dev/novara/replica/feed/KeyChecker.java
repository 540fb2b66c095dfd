package dev.novara.replica.feed;

import static dev.novara.replica.feed.RequestRefusedException.refuseUnless;

import dev.novara.book.VenueControls;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.Incarnations;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.FeedError;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.net.Principal;
import dev.novara.protocol.net.RevocationList;
import dev.novara.replica.storage.log.BlockLog;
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

  /**
   * For each holder, the highest key step that a list has had or, in a later incarnation, that a
   * connection has shown.
   */
  private final Object2LongHashMap<Principal> knownKeySteps = new Object2LongHashMap<>(0);

  private long loadedIncarnation;

  /** The last incarnation that a list has named. It is confirmed once its epoch is established. */
  private long listedIncarnation;

  private long confirmedIncarnation;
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
    nextReloadNanos = clock.nanoTime();
  }

  /** Loads the revocations again. An older copy of the list takes nothing back. */
  void updateRevocations() {
    long incarnation = findIncarnation();
    if (incarnation != loadedIncarnation || clock.nanoTime() - nextReloadNanos >= 0) {
      loadedIncarnation = incarnation;
      nextReloadNanos = clock.nanoTime() + RELOAD_INTERVAL_NANOS;
      RevocationList loaded = revocationLoader.apply(incarnation);
      loaded.keySteps().forEach(this::raiseKnownKeyStep);
      if (loaded.isConfirmedFor(incarnation)) {
        listedIncarnation = incarnation;
      }
    }
    if (incarnation == listedIncarnation && !isConfirmed(incarnation) && isEpochEstablished()) {
      confirmedIncarnation = incarnation;
    }
    unconfirmedCounter.setRelease(isConfirmed(incarnation) ? 0 : 1);
  }

  /** Returns the last step whose revocations {@link #checkKey} knows. */
  long getCheckedStep() {
    return applier.getAppliedStep();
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
    if (!isConfirmed(incarnation)) {
      return FeedError.KEYS_UNCONFIRMED;
    }
    // Only the operator can have issued a key, so it proves that the earlier ones were revoked.
    if (incarnation != 0) {
      raiseKnownKeyStep(client, keyStep);
    }
    long appliedStep = applier.getAppliedStep();
    long currentKeyStep = getCurrentKeyStep(client);
    if (keyStep == currentKeyStep) {
      return null;
    }
    return (keyStep > Math.max(currentKeyStep, appliedStep) || !applier.isFollowing())
        ? FeedError.NOT_SYNCED
        : FeedError.KEY_REVOKED;
  }

  /** Returns the completed query for a {@link FeedRequest#KEY_STEP} request. */
  Query answerKeyStepRequest(FeedRequest request) {
    boolean isLane = request.argument() == 1;
    refuseUnless(
        (isLane || request.argument() == 0)
            && request.option() < (isLane ? Limits.MAX_LANES : Limits.MAX_FIRMS),
        FeedError.INVALID_REQUEST);
    refuseUnless(request.step() <= applier.getAppliedStep(), FeedError.NOT_FINAL);
    Principal holder =
        isLane ? Principal.ofLane(request.option()) : Principal.ofFirm(request.option());
    byte[] result = new byte[Long.BYTES];
    FeedMessages.wrapBytes(result).putLong(getCurrentKeyStep(holder));
    // The applier clears the book before it loads a snapshot.
    refuseUnless(applier.isFollowing(), FeedError.NOT_SYNCED);
    var query = new Query(0, () -> result);
    query.computeResult();
    return query;
  }

  private long getCurrentKeyStep(Principal holder) {
    return Math.max(getLoggedKeyStep(holder), knownKeySteps.getValue(holder));
  }

  private void raiseKnownKeyStep(Principal holder, long keyStep) {
    if (keyStep > knownKeySteps.getValue(holder)) {
      knownKeySteps.put(holder, keyStep);
    }
  }

  private boolean isConfirmed(long incarnation) {
    return incarnation == 0 || incarnation == confirmedIncarnation;
  }

  private long getLoggedKeyStep(Principal client) {
    VenueControls controls = applier.getBook().getControls();
    return client.role() == Principal.Role.FIRM
        ? controls.getFirmKeyStep(client.index())
        : controls.getLaneKeyStep(client.index());
  }

  /** A stored epoch with neither a final step nor a sequencer can be of an earlier restore. */
  private boolean isEpochEstablished() {
    EpochHistory.Entry entry = findEntryOfFirstStep();
    return entry == null
        || applier.getAppliedStep() >= entry.firstStep()
        || (voter.hasSequencer() && voter.getPromisedEpoch() <= entry.epoch());
  }

  /** Returns the value that {@link RevocationList#confirmedIncarnation} must have. */
  private long findIncarnation() {
    if (getGeneration() == 0) {
      return 0;
    }
    EpochHistory.Entry entry = findEntryOfFirstStep();
    return entry == null ? UNKNOWN_INCARNATION : Incarnations.getId(entry.epoch(), entry.id());
  }

  private EpochHistory.@Nullable Entry findEntryOfFirstStep() {
    EpochHistory history = log.getEpochHistory();
    int generation = getGeneration();
    return history.findFirstEntry(generation) == null
        ? null
        : history.getEntryOfFirstStep(generation);
  }

  private int getGeneration() {
    return Incarnations.getGeneration(
        Math.max(voter.getPromisedEpoch(), log.getEpochHistory().getLastEpoch()));
  }
}
