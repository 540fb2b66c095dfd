package dev.novara.gateway.transport;

import java.io.IOException;

/** The password with which a connection has logged on. One thread checks it. */
public final class SessionPassword {
  final int firm;
  private final Passwords passwords;
  private final String password;
  private int mismatchCount;

  public SessionPassword(Passwords passwords, int firm, String password) {
    this.passwords = passwords;
    this.firm = firm;
    this.password = password;
  }

  /**
   * Reads its file once, and returns true for the one read that completes its revocation. Call it
   * once in each {@link Passwords#READ_INTERVAL}.
   */
  boolean pollRevocation() throws IOException {
    mismatchCount = passwords.isValid(firm, password) ? 0 : mismatchCount + 1;
    return mismatchCount == Passwords.MISMATCH_READ_COUNT;
  }
}
