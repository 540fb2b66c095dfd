package dev.novara.book;

import static dev.novara.protocol.LaneOwner.ALL_SEQUENCERS;
import static dev.novara.protocol.LaneOwner.MASK_BITS;

/** The rules of lane grants, on encoded {@code LaneOwner} words. An ungranted lane has 0. */
final class LaneOwnerRules {
  private LaneOwnerRules() {}

  static boolean isValidOwner(long owner) {
    return owner > 0 && (owner & ALL_SEQUENCERS) != 0;
  }

  /** Returns whether the lane of {@code owner} is ungranted, or granted to {@code nameHash}. */
  static boolean admitsUser(long owner, long nameHash) {
    return owner == 0 || owner >>> MASK_BITS == nameHash;
  }

  static boolean admitsGrant(long owner, long grant) {
    return admitsUser(owner, grant >>> MASK_BITS);
  }

  static long removeGrant(long owner, long grant) {
    long remaining = admitsGrant(owner, grant) ? owner & ~(grant & ALL_SEQUENCERS) : owner;
    return isValidOwner(remaining) ? remaining : 0;
  }
}
