package dev.novara.sequencer;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Credentials;
import dev.novara.protocol.net.KeyDirectory;
import dev.novara.protocol.net.Principal;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads the keys of an {@link ExitMonitor}. It reports with that of each sequencer of its lanes,
 * because the operator can remove or replace any of them while it runs.
 */
final class MonitorKeys {
  private MonitorKeys() {}

  /** Skips each key that is missing or revoked, and logs a warning if none is left. */
  static List<Credentials> loadCredentials(Path keyDirectory, int[] sequencerIndexes) {
    List<Credentials> credentials = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (int index : sequencerIndexes) {
      try {
        credentials.add(
            KeyDirectory.open(keyDirectory)
                .loadCredentials(Principal.ofSequencer(index))
                .toMonitor());
      } catch (NovaraException exception) {
        failures.add(String.valueOf(exception.getMessage()));
      }
    }

    if (credentials.isEmpty()) {
      System.getLogger(ExitMonitor.class.getName())
          .log(
              Level.WARNING,
              "failover to another host will be slower, and only a sequencer reports this host's polling firms: "
                  + String.join("; ", failures));
    }
    return credentials;
  }
}
