package dev.novara.client.feed;

import dev.novara.protocol.NovaraException;

/** No replica could serve a request. The message names the cause for each one that was tried. */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the tag @hidden.
public final class FeedException extends NovaraException {
  private static final long serialVersionUID = 1;

  private final boolean isOutage;
  private final boolean isKeyRevoked;

  FeedException(String message) {
    this(message, false);
  }

  /**
   * @hidden
   */
  public FeedException(String message, boolean isOutage) {
    this(message, isOutage, false);
  }

  FeedException(String message, boolean isOutage, boolean isKeyRevoked) {
    super(message);
    this.isOutage = isOutage;
    this.isKeyRevoked = isKeyRevoked;
  }

  /**
   * Returns true if a query failed only because the replicas were unreachable or not ready, or if a
   * subscription ended while a replica or its archive was unavailable. A repetition can then
   * succeed.
   */
  public boolean isOutage() {
    return isOutage;
  }

  /** Returns true if a subscription ended because its key is revoked. */
  public boolean isKeyRevoked() {
    return isKeyRevoked;
  }
}
