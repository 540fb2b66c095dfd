package dev.novara.gateway.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.PasswordFile;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A directory with one password file for each firm that may log on. It is read at each check. */
public final class Passwords {
  /**
   * A password is wrong once this many consecutive reads disagree with it, because a copy of its
   * file first truncates or deletes the target.
   */
  static final int MISMATCH_READ_COUNT = 4;

  static final Duration READ_INTERVAL = Duration.ofMillis(200);

  private static final System.Logger LOGGER = System.getLogger(Passwords.class.getName());
  private static final int RANDOM_BYTES = 16;

  private final Path directory;
  private final String suffix;

  /** The files whose wrong encoding has been logged. */
  private final Set<Path> undecodableFiles;

  public Passwords(Path directory) {
    this(directory, ".password", ConcurrentHashMap.newKeySet());
  }

  private Passwords(Path directory, String suffix, Set<Path> undecodableFiles) {
    this.directory = directory;
    this.suffix = suffix;
    this.undecodableFiles = undecodableFiles;
  }

  /** Returns the passwords of the drop copies, which permit no trading. */
  public Passwords selectDropCopies() {
    return new Passwords(directory, ".drop-copy-password", undecodableFiles);
  }

  /** Returns false if the directory is missing, or has no firm's password file. */
  boolean hasAnyFile() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "firm*" + suffix)) {
      return files.iterator().hasNext();
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Gives {@code firm} a random password, unless it has a password file. */
  public void createIfMissing(int firm) throws IOException {
    if (Files.notExists(getPath(firm))) {
      byte[] bytes = new byte[RANDOM_BYTES];
      new SecureRandom().nextBytes(bytes);
      PrivateFiles.createFile(getPath(firm), HexFormat.of().formatHex(bytes) + "\n");
    }
  }

  /** As {@link #isValid}, but blocks for up to {@link #MISMATCH_READ_COUNT} reads. */
  public boolean verifyLogon(int firm, String password) throws IOException, InterruptedException {
    for (int readCount = 1; !isValid(firm, password); readCount++) {
      if (readCount == MISMATCH_READ_COUNT) {
        return false;
      }
      Thread.sleep(READ_INTERVAL);
    }
    return true;
  }

  /**
   * Returns false for every password if the firm's file is missing, forbidden, blank or in UTF-16.
   *
   * @throws IOException if the file cannot be read for another cause, such as a lack of descriptors
   */
  public boolean isValid(int firm, String password) throws IOException {
    try {
      String expected = PasswordFile.readPassword(getPath(firm));
      undecodableFiles.remove(getPath(firm));
      return !expected.isEmpty()
          && MessageDigest.isEqual(password.getBytes(ISO_8859_1), expected.getBytes(ISO_8859_1));
    } catch (NoSuchFileException | AccessDeniedException _) {
      return false;
    } catch (NovaraException exception) {
      if (undecodableFiles.add(getPath(firm))) {
        LOGGER.log(Level.WARNING, "no password is valid: " + exception.getMessage());
      }
      return false;
    }
  }

  private Path getPath(int firm) {
    return directory.resolve("firm" + firm + suffix);
  }
}
