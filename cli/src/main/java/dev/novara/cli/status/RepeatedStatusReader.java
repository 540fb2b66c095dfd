package dev.novara.cli.status;

import dev.novara.protocol.ClusterConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status as the command does by default. It keeps its readers, because only a full
 * collection frees their direct buffers. One thread at a time may use it.
 */
final class RepeatedStatusReader implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(1);

  /** A query takes up to four round trips, and a round trip can take the longest finality bound. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(8);

  private record Inputs(ClusterConfig config, long operatorKeyMillis) {}

  private final Map<Duration, StatusReader> readersByTimeout = new HashMap<>();
  private @Nullable Inputs inputs;

  /** Asks again with a longer timeout if late answers can explain an outage, or hide a fault. */
  ClusterStatus readStatus(ClusterConfig config) {
    StatusReader reader = getReader(config, DEFAULT_TIMEOUT);
    ClusterStatus status = reader.readStatus();
    return StatusReader.isOutageUnconfirmed(status) || reader.areReportsMissing()
        ? readStatus(config, RETRY_TIMEOUT)
        : status;
  }

  ClusterStatus readStatus(ClusterConfig config, Duration timeout) {
    return getReader(config, timeout).readStatus();
  }

  private StatusReader getReader(ClusterConfig config, Duration timeout) {
    var newInputs =
        new Inputs(config, config.keyDirectory().resolve("operator.key").toFile().lastModified());
    if (!newInputs.equals(inputs)) {
      close();
      inputs = newInputs;
    }
    return readersByTimeout.computeIfAbsent(timeout, _ -> new StatusReader(config, timeout));
  }

  @Override
  public void close() {
    CloseHelper.closeAll(readersByTimeout.values());
    readersByTimeout.clear();
  }
}
