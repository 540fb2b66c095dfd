package dev.novara.protocol;

/** Intact data has a format version that this release cannot read. */
public final class UnsupportedVersionException extends NovaraException {
  private static final long serialVersionUID = 1;

  public UnsupportedVersionException(String subject, int foundVersion, int supportedVersion) {
    super(
        subject
            + " has format version "
            + foundVersion
            + ", but this release supports version "
            + supportedVersion);
  }
}
