package dev.novara.consensus.voter;

/**
 * A replica's fencing tokens, which show that its host record is stale because it has been synced
 * on another host since. Before a replica becomes synced without a current record, three others
 * store a new token. Any four replicas include one of those, whose token then exceeds the {@code
 * synced} one of each record that was left behind.
 *
 * @param highest the highest token that the replica has received on this host
 * @param synced the highest one that it had while it was synced on this host
 */
public record FencingTokens(long highest, long synced) {
  public static final FencingTokens NONE = new FencingTokens(0, 0);

  /** Returns a token above {@code token}, and above each one of an earlier epoch. */
  public static long createNextToken(long token, int epoch) {
    return Math.max(token + 1, (long) epoch << Integer.SIZE);
  }

  /** Returns whether a replica that is not synced needs a new token before it may become so. */
  public boolean needsNewToken(boolean isVerified, long currentToken) {
    return !isVerified || isOutdated(currentToken);
  }

  public boolean isOutdated(long currentToken) {
    return synced < currentToken;
  }
}
