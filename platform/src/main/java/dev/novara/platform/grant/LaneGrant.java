package dev.novara.platform.grant;

import static java.util.stream.Collectors.joining;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record that a lane belongs to a user of this host. It is the properties file {@code
 * laneN.grant} in the key directory, which unlike the lane directory outlives a reboot.
 *
 * @param firms the user's own firms, which are the only ones that may exist on the lane
 */
public record LaneGrant(int lane, String userName, int userId, List<Integer> firms) {
  private static final int VERSION = 1;
  private static final String KEY_REPLACED = "key_replaced";

  public LaneGrant {
    firms = firms.stream().distinct().sorted().toList();
  }

  /** Returns null if the lane is not granted. */
  public static @Nullable LaneGrant read(Path keyDirectory, int lane) {
    return readFile(getPath(keyDirectory, lane), lane);
  }

  /** Returns a grant that has ended, but whose revocation is incomplete, or null. */
  public static @Nullable LaneGrant readEnded(Path keyDirectory, int lane) {
    return readFile(getEndedPath(keyDirectory, lane), lane);
  }

  private static @Nullable LaneGrant readFile(Path path, int lane) {
    try {
      Properties properties = loadProperties(path);
      int version = Integer.parseInt(properties.getProperty("version", ""));
      if (version != VERSION) {
        throw new UnsupportedVersionException(path.toString(), version, VERSION);
      }
      return new LaneGrant(
          lane,
          properties.getProperty("user", ""),
          Integer.parseUnsignedInt(properties.getProperty("user_id", "")),
          Stream.of(properties.getProperty("firms", "").split(",")).map(Integer::valueOf).toList());
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + path, exception);
    } catch (IllegalArgumentException exception) {
      throw new NovaraException(
          path + " is damaged: version, user_id and firms must be integers", exception);
    }
  }

  private static Properties loadProperties(Path path) throws IOException {
    var properties = new Properties();
    try (InputStream input = Files.newInputStream(path)) {
      properties.load(input);
    }
    return properties;
  }

  /** Creates or replaces the file, atomically and durably. */
  void write(Path keyDirectory) throws IOException {
    writeFile(getPath(keyDirectory, lane), new Properties());
    if (isRevoked(keyDirectory)) {
      // Unlike a deletion, an empty file overwrites the record in an older copy of keyDirectory.
      AtomicFiles.replaceDurably(getRevokedPath(keyDirectory, lane), _ -> {});
    }
  }

  private void writeFile(Path path, Properties properties) throws IOException {
    properties.setProperty("version", Integer.toString(VERSION));
    properties.setProperty("user", userName);
    properties.setProperty("user_id", Integer.toUnsignedString(userId));
    properties.setProperty("firms", formatFirms());
    AtomicFiles.replaceDurably(
        path,
        temporaryFile -> {
          try (OutputStream output = Files.newOutputStream(temporaryFile)) {
            properties.store(output, null);
          }
        });
  }

  /** Returns whether the lane still has a grant, without the allocations of {@link #read}. */
  boolean hasFile(Path keyDirectory) {
    return isStored(keyDirectory, lane);
  }

  public static boolean isStored(Path keyDirectory, int lane) {
    return Files.exists(getPath(keyDirectory, lane));
  }

  /**
   * Returns whether the lane's last change was a revocation. The grant's file exists nevertheless
   * if a newer key directory was copied onto {@code keyDirectory}.
   */
  public boolean isRevoked(Path keyDirectory) {
    try {
      return Files.size(getRevokedPath(keyDirectory, lane)) > 0;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException exception) {
      throw IoErrors.createException(
          "cannot read " + getRevokedPath(keyDirectory, lane), exception);
    }
  }

  void markEnded(Path keyDirectory) throws IOException {
    writeFile(getRevokedPath(keyDirectory, lane), new Properties());
    AtomicFiles.renameDurably(getPath(keyDirectory, lane), getEndedPath(keyDirectory, lane));
  }

  /** Records in the file of this ended grant that its user's key is revoked. */
  public void markKeyReplaced(Path keyDirectory) {
    Path path = getEndedPath(keyDirectory, lane);
    var properties = new Properties();
    properties.setProperty(KEY_REPLACED, "true");
    try {
      writeFile(path, properties);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot write " + path, exception);
    }
  }

  /** Returns whether {@link #markKeyReplaced} was called since this grant ended. */
  public boolean isKeyReplaced(Path keyDirectory) {
    Path path = getEndedPath(keyDirectory, lane);
    try {
      return loadProperties(path).containsKey(KEY_REPLACED);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + path, exception);
    }
  }

  /** Deletes the record of an ended grant. Call it once its user has no access left. */
  public void deleteEnded(Path keyDirectory) {
    try {
      Files.deleteIfExists(getEndedPath(keyDirectory, lane));
      AtomicFiles.flushPath(keyDirectory);
    } catch (IOException exception) {
      throw IoErrors.createException(
          "cannot delete " + getEndedPath(keyDirectory, lane), exception);
    }
  }

  /** Returns the error for another owner that would use this lane. */
  public NovaraException createConflictException() {
    return new NovaraException(
        "lane %d is granted to %s; run 'novara lane revoke' first".formatted(lane, userName));
  }

  /** Returns the error for another owner, while this ended grant's revocation is incomplete. */
  public NovaraException createIncompleteRevocationException() {
    return new NovaraException(
        "%s may still have a valid key of lane %d, or its files; repeat 'novara lane revoke' first"
            .formatted(userName, lane));
  }

  public String formatFirms() {
    return firms.stream().map(String::valueOf).collect(joining(","));
  }

  private static Path getRevokedPath(Path keyDirectory, int lane) {
    return keyDirectory.resolve("lane" + lane + ".revoked-grant");
  }

  private static Path getEndedPath(Path keyDirectory, int lane) {
    return keyDirectory.resolve("lane" + lane + ".ended-grant");
  }

  private static Path getPath(Path keyDirectory, int lane) {
    return keyDirectory.resolve("lane" + lane + ".grant");
  }
}
