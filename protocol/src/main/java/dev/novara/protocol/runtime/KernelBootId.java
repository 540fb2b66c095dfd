package dev.novara.protocol.runtime;

import dev.novara.protocol.IoErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** The random id that Linux draws at each boot. */
public final class KernelBootId {
  private static final Path PATH = Path.of("/proc/sys/kernel/random/boot_id");

  private KernelBootId() {}

  public static long read() {
    try {
      return UUID.fromString(Files.readString(PATH).strip()).getLeastSignificantBits();
    } catch (IOException exception) {
      throw IoErrors.createException("cannot read " + PATH, exception);
    }
  }
}
