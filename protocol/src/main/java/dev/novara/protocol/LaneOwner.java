package dev.novara.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * The user to whom the log has granted a lane, and the hosts on which it has the lane. In a step, a
 * snapshot or a query's result it is one word: {@code nameHash << 16 | sequencerMask}.
 *
 * @param nameHash 47 bits of a hash of the user's name, because user ids differ between hosts
 * @param sequencerMask bit N is set if the grant holds on the host of sequencer N
 */
public record LaneOwner(long nameHash, int sequencerMask) {
  public static final int MASK_BITS = 16;
  public static final int ALL_SEQUENCERS = (1 << MASK_BITS) - 1;

  public static long hashName(String userName) {
    return UUID.nameUUIDFromBytes(userName.getBytes(UTF_8)).getMostSignificantBits()
        >>> (MASK_BITS + 1);
  }

  public static LaneOwner decode(long word) {
    return new LaneOwner(word >>> MASK_BITS, (int) word & ALL_SEQUENCERS);
  }

  public long encode() {
    return nameHash << MASK_BITS | sequencerMask;
  }

  public boolean isGranted() {
    return sequencerMask != 0;
  }

  /** Returns whether the lane is granted, and not to {@code userName}. */
  public boolean isOtherUser(String userName) {
    return isGranted() && nameHash != hashName(userName);
  }

  /** Returns whether the user of {@code grant} has the lane on all hosts of {@code grant}. */
  public boolean includesGrant(LaneOwner grant) {
    return nameHash == grant.nameHash && (grant.sequencerMask & ~sequencerMask) == 0;
  }
}
