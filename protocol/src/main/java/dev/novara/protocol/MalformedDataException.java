package dev.novara.protocol;

/** Stored or received bytes violate their format. */
public class MalformedDataException extends NovaraException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
