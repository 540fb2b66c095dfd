package dev.novara.protocol;

/** A failure that the user can correct. The message is one line that names the cause. */
public class NovaraException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NovaraException(String message) {
    super(message);
  }

  public NovaraException(String message, Throwable cause) {
    super(message, cause);
  }
}
