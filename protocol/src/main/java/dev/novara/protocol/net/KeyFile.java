package dev.novara.protocol.net;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.novara.protocol.IoErrors;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Properties;
import java.util.Set;

/** A versioned properties file of hexadecimal values. */
final class KeyFile {
  /** Files of X25519 and Ed25519 keys. */
  static final String STATIC_VERSION = "1";

  /** Files of a key that the operator issued. */
  static final String ISSUED_VERSION = "2";

  private final Path path;
  private final Properties properties = new Properties();

  KeyFile(Path path, String version) {
    this.path = path;
    properties.setProperty("version", version);
  }

  static KeyFile read(Path path) {
    var file = new KeyFile(path, STATIC_VERSION);
    file.properties.clear();
    try (InputStream input = Files.newInputStream(path)) {
      file.properties.load(input);
    } catch (IllegalArgumentException exception) {
      throw new NovaraException(
          "cannot read key file " + path + ": " + exception.getMessage(), exception);
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read key file " + path, exception);
    }
    String version = file.properties.getProperty("version", "(none)").strip();
    if (!version.equals(STATIC_VERSION) && !version.equals(ISSUED_VERSION)) {
      throw new NovaraException(
          "key file %s has format version %s, but this release reads version %s or %s"
              .formatted(path, version, STATIC_VERSION, ISSUED_VERSION));
    }
    return file;
  }

  boolean hasValue(String name) {
    return properties.containsKey(name);
  }

  byte[] getValue(String name, int byteCount) {
    String text = properties.getProperty(name, "").strip();
    if (!text.matches("\\p{XDigit}{" + 2 * byteCount + "}")) {
      throw new NovaraException(
          "key file %s has no %s of %d hexadecimal digits".formatted(path, name, 2 * byteCount));
    }
    return HexFormat.of().parseHex(text);
  }

  void putValue(String name, byte[] value) {
    properties.setProperty(name, HexFormat.of().formatHex(value));
  }

  /** Creates or replaces the file atomically and durably, with {@code permissions}. */
  void replaceDurably(String permissions) throws IOException {
    replaceDurably(path, permissions);
  }

  void replaceDurably(Path target, String permissions) throws IOException {
    AtomicFiles.replaceDurably(
        target,
        temporaryFile -> {
          Files.setPosixFilePermissions(
              temporaryFile, PosixFilePermissions.fromString(permissions));
          try (OutputStream output = Files.newOutputStream(temporaryFile)) {
            properties.store(output, null);
          }
        });
  }

  /** Creates the file durably with {@code permissions}, such as {@code rw-------}. */
  void write(String permissions) throws IOException {
    var attribute =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    try (OutputStream output =
        Channels.newOutputStream(
            Files.newByteChannel(path, Set.of(CREATE_NEW, WRITE, SYNC), attribute))) {
      properties.store(output, null);
    }
  }
}
