package dev.novara.gateway;

import dev.novara.protocol.runtime.AtomicFiles;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;

/** Limits {@code --accept-data-loss} to one catch-up, also if a service file keeps the option. */
final class DataLossOption {
  private static final System.Logger LOGGER = System.getLogger(DataLossOption.class.getName());

  private final Path markerFile;
  private final boolean isValid;

  DataLossOption(Path gatewayDirectory, boolean isGiven) throws IOException {
    markerFile = gatewayDirectory.resolve("data-loss-accepted");
    isValid = isGiven && Files.notExists(markerFile);
    if (!isGiven) {
      Files.deleteIfExists(markerFile);
    } else if (!isValid) {
      LOGGER.log(
          Level.WARNING,
          "ignoring --accept-data-loss, which the last start had too; to accept another loss, delete %s, and start again"
              .formatted(markerFile));
    }
  }

  boolean isValid() {
    return isValid;
  }

  /** Makes the next starts ignore the option, until one lacks it. */
  void markUsed() {
    try {
      if (isValid) {
        AtomicFiles.replaceDurably(markerFile, file -> Files.writeString(file, ""));
      }
    } catch (IOException exception) {
      LOGGER.log(Level.WARNING, "remove --accept-data-loss before the next start: " + exception);
    }
  }
}
