package dev.novara.sequencer.ingress;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The newest challenge of each client of one firm, so that no client voids another's. */
final class BindChallenges {
  /** Twice the limit on a firm's connections at one gateway. */
  private static final int MAX_CLIENT_COUNT = 16;

  private record Challenge(long token, long expiryNanos) {}

  private final SequencedMap<Long, Challenge> challengesByClientId = new LinkedHashMap<>();

  void putChallenge(long clientId, long token, long expiryNanos) {
    challengesByClientId.putLast(clientId, new Challenge(token, expiryNanos));
    if (challengesByClientId.size() > MAX_CLIENT_COUNT) {
      challengesByClientId.pollFirstEntry();
    }
  }

  /** A bind that a paused gateway has kept proves nothing about its client. */
  boolean isAnswered(long clientId, long token, long nowNanos) {
    Challenge challenge = challengesByClientId.get(clientId);
    return challenge != null && challenge.token == token && nowNanos - challenge.expiryNanos <= 0;
  }

  void clearChallenges() {
    challengesByClientId.clear();
  }
}
