package dev.novara.protocol.ingress;

import dev.novara.protocol.MalformedDataException;

/**
 * What a bind may replace, and what it does to the registration for cancel on disconnect. {@code
 * model/registration.pml} is a model of the modes. A link of protocol version 1 has only {@link
 * #SET_TIMEOUT}.
 */
public enum BindMode {
  /** Logs the bind's timeout. It replaces another client whose gateway is silent. */
  SET_TIMEOUT(0),

  /** Keeps the registration. It replaces another client whose gateway is silent. */
  TAKE_OVER(1),

  /** Keeps the registration, and replaces no other client. */
  IF_UNUSED(2),

  /** Logs the bind's timeout, but only if the firm's last fence is of the client's own session. */
  CHANGE_TIMEOUT(3);

  private static final BindMode[] VALUES = values();

  private final int code;

  BindMode(int code) {
    this.code = code;
  }

  public static BindMode fromCode(long code) {
    if (code < 0 || code >= VALUES.length) {
      throw new MalformedDataException("unknown bind mode " + code);
    }
    return VALUES[(int) code];
  }

  public int getCode() {
    return code;
  }

  /** Returns whether the bind neither changes nor restarts the logged timeout. */
  public boolean keepsRegistration() {
    return this == TAKE_OVER || this == IF_UNUSED;
  }
}
