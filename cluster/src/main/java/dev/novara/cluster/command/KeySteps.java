package dev.novara.cluster.command;

/** The conventions of the commands that choose the key step of a revocation. */
public final class KeySteps {
  /**
   * Is set in the key step of a key that was issued at the end of a grant, and given to no user.
   */
  public static final long GRANT_END_BIT = 1;

  /** Above every step number, and as a time in microseconds in the year 2005. */
  public static final long MIN_TIME_KEY_STEP = 1L << 50;

  private KeySteps() {}

  /** Returns whether {@code lane revoke} issued that key. Older releases used any step number. */
  public static boolean isGrantEnd(long keyStep) {
    return keyStep >= MIN_TIME_KEY_STEP && (keyStep & GRANT_END_BIT) != 0;
  }
}
