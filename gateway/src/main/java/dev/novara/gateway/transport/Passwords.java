package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A directory with one password file for each firm that may log on. It is read at each check. */
public final class Passwords {
  private static final int RANDOM_BYTES = 16;

  private final Path directory;
  private final String suffix;

  public Passwords(Path directory) {
    this(directory, ".password");
  }

  private Passwords(Path directory, String suffix) {
    this.directory = directory;
    this.suffix = suffix;
  }

  /** Returns the passwords of the drop copies, which permit no trading. */
  public Passwords selectDropCopies() {
    return new Passwords(directory, ".drop-copy-password");
  }

  /** Gives {@code firm} a random password, unless it has a password file. */
  public void createIfMissing(int firm) throws IOException {
    if (Files.notExists(getPath(firm))) {
      byte[] bytes = new byte[RANDOM_BYTES];
      new SecureRandom().nextBytes(bytes);
      PrivateFiles.createFile(getPath(firm), HexFormat.of().formatHex(bytes) + "\n");
    }
  }

  /**
   * Returns false for every password if the firm's file is missing, forbidden or blank.
   *
   * @throws IOException if the file cannot be read for another cause, such as a lack of descriptors
   */
  public boolean isValid(int firm, String password) throws IOException {
    try {
      String expected = Files.readString(getPath(firm), ISO_8859_1).strip();
      return !expected.isEmpty()
          && MessageDigest.isEqual(password.getBytes(ISO_8859_1), expected.getBytes(ISO_8859_1));
    } catch (NoSuchFileException | AccessDeniedException _) {
      return false;
    }
  }

  private Path getPath(int firm) {
    return directory.resolve("firm" + firm + suffix);
  }
}
