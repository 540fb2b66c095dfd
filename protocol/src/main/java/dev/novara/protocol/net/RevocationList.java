package dev.novara.protocol.net;

import dev.novara.protocol.EpochHistory;
import java.util.Map;

/**
 * The key revocations that a key directory records.
 *
 * @param confirmedIncarnation the incarnation for which the operator has declared them complete
 * @param confirmedEpoch the {@link #encodeEpoch encoded} epoch of that incarnation's first step,
 *     which distinguishes two restores that share an epoch without steps; 0 if a release up to
 *     0.5.0 wrote the confirmation
 * @param keySteps for each holder with a revocation, the key step below which its keys are revoked
 */
public record RevocationList(
    long confirmedIncarnation, long confirmedEpoch, Map<Principal, Long> keySteps) {
  public RevocationList {
    keySteps = Map.copyOf(keySteps);
  }

  /** Returns the number and the random id of an epoch as one value, which is never 0. */
  public static long encodeEpoch(EpochHistory.Entry entry) {
    return (long) entry.epoch() << Integer.SIZE | Integer.toUnsignedLong(entry.id());
  }

  /** The first incarnation, whose id is 0, has lost no step, so its log holds every revocation. */
  public boolean isConfirmedFor(long incarnation, long encodedEpoch) {
    return incarnation == 0
        || (incarnation == confirmedIncarnation
            && (confirmedEpoch == 0 || confirmedEpoch == encodedEpoch));
  }
}
