package dev.novara.audit.record;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.util.stream.IntStream;

/** The settings that decide results and deadlines. */
public record Venue(
    int laneCount, int firmCount, int bookCapacity, long boundNanos, long finalityBoundNanos) {
  public static Venue fromConfig(ClusterConfig config) {
    VenueSettings settings = config.venue();
    return new Venue(
        settings.laneCount(),
        settings.firmCount(),
        settings.bookCapacity(),
        config.boundNanos(),
        config.finalityBoundNanos());
  }

  /** Returns whether the recorder registers {@code firm} for cancel on disconnect. */
  public static boolean hasCancelOnDisconnect(int firm) {
    return firm % 5 == 3;
  }

  /** Returns whether the recorder opens {@code lane} as a trading session. */
  public static boolean hasTradingSession(int lane) {
    return lane == 2 || lane == 4;
  }

  /** Returns whether the client of {@code lane} stores a resume point, and may lose its state. */
  public static boolean hasResumePoint(int lane) {
    return hasTradingSession(lane) || lane == 3;
  }

  public int[] getFirms(int lane) {
    return IntStream.iterate(lane, firm -> firm < firmCount, firm -> firm + laneCount).toArray();
  }
}
