package dev.novara.protocol.net;

import java.util.Map;

/**
 * The key revocations that a key directory records.
 *
 * @param confirmedIncarnation the incarnation for which the operator has declared them complete, as
 *     the {@code Incarnations.getId} of the epoch that owns its first step. Two restores can share
 *     an earlier epoch, which has no step.
 * @param keySteps for each holder with a revocation, the key step below which its keys are revoked
 */
public record RevocationList(long confirmedIncarnation, Map<Principal, Long> keySteps) {
  public RevocationList {
    keySteps = Map.copyOf(keySteps);
  }

  /** The first incarnation, whose id is 0, has lost no step, so its log holds every revocation. */
  public boolean isConfirmedFor(long incarnation) {
    return incarnation == 0 || incarnation == confirmedIncarnation;
  }
}
