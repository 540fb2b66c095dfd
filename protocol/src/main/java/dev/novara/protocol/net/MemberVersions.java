package dev.novara.protocol.net;

import dev.novara.protocol.NovaraException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The versions of member lists, which share one order with the key steps of issued keys.
 *
 * <pre>
 * bits 43-62  the round, which exceeds that of every list that the signer has read from a quorum
 * bit 42      1 in the version of a list, and 0 in that of a key and in a key step
 * bits 0-41   the UTC time in milliseconds, which only orders the values of one round
 * </pre>
 *
 * Up to release 0.6.0 both were a time in microseconds, which is below the first round. After a
 * rollback, that release gives a new key the list's version plus 1, which exceeds each key step.
 */
public final class MemberVersions {
  private static final int ROUND_SHIFT = 43;
  private static final long FIRST_ROUND = 1 << 13;
  private static final long LAST_ROUND = Long.MAX_VALUE >> ROUND_SHIFT;
  private static final long LIST_BIT = 1L << 42;
  private static final long TIME_MASK = LIST_BIT - 1;

  private MemberVersions() {}

  /** Returns the time that the signer's clock showed. */
  public static Instant getSigningTime(long version) {
    return hasRound(version)
        ? Instant.ofEpochMilli(version & TIME_MASK)
        : Instant.EPOCH.plus(version, ChronoUnit.MICROS);
  }

  /** Returns an even version of the next round. The odd one after it is for the round's change. */
  static long createNextRound(long highestVersion, long timeMicros) {
    long round = Math.max(FIRST_ROUND, (highestVersion >> ROUND_SHIFT) + 1);
    if (round > LAST_ROUND) {
      throw new NovaraException("no member list can follow that of version " + highestVersion);
    }
    return round << ROUND_SHIFT | LIST_BIT | (encodeTime(timeMicros) & ~1);
  }

  /** Returns the version of a key that the list of {@code listVersion} introduces. */
  static long createKeyVersion(long listVersion) {
    return listVersion >> ROUND_SHIFT << ROUND_SHIFT;
  }

  /** Returns a key step above {@code keyVersion}, and below the versions of all later rounds. */
  static long createKeyStep(long keyVersion, long timeMicros) {
    return Math.max(
        keyVersion + 2,
        hasRound(keyVersion) ? (keyVersion & ~TIME_MASK) | encodeTime(timeMicros) : timeMicros);
  }

  private static boolean hasRound(long version) {
    return version >> ROUND_SHIFT >= FIRST_ROUND;
  }

  /** The upper bound leaves room for the key steps that follow. */
  private static long encodeTime(long timeMicros) {
    return Math.clamp(timeMicros / 1000, 0, TIME_MASK - Integer.MAX_VALUE);
  }
}
