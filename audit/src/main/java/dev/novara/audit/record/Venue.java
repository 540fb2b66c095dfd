package dev.novara.audit.record;

import dev.novara.protocol.ClusterConfig;
import dev.novara.protocol.VenueSettings;
import java.util.stream.IntStream;

/**
 * The settings that decide results and deadlines. Each local lane has one client, and each firm of
 * a network lane has its own. A lane's first client has the lane's index.
 */
public record Venue(
    int laneCount,
    int firmCount,
    int bookCapacity,
    long boundNanos,
    long finalityBoundNanos,
    long networkLaneMask) {
  /** The lanes of the remote clients are those that the second gateway's table names. */
  public static Venue fromConfig(ClusterConfig config) {
    VenueSettings settings = config.venue();
    return new Venue(
        settings.laneCount(),
        settings.firmCount(),
        settings.bookCapacity(),
        config.boundNanos(),
        config.finalityBoundNanos(),
        config.gateways().size() < 2
            ? 0
            : config.gateways().get(1).lanes().stream().mapToLong(lane -> 1L << lane).sum());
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

  public boolean isNetworkFirm(int firm) {
    return (networkLaneMask >>> (firm % laneCount) & 1) != 0;
  }

  public boolean isRemoteClient(int clientIndex) {
    return clientIndex >= laneCount || isNetworkFirm(clientIndex);
  }

  public int getClientCount() {
    return laneCount
        + (int) IntStream.range(laneCount, firmCount).filter(this::isNetworkFirm).count();
  }

  public int getClientIndex(int firm) {
    int lane = firm % laneCount;
    if (firm < laneCount || !isNetworkFirm(firm)) {
      return lane;
    }
    int laneRank = Long.bitCount(networkLaneMask & ((1L << lane) - 1));
    return laneCount + (firm / laneCount - 1) * Long.bitCount(networkLaneMask) + laneRank;
  }

  public int[] getFirms(int clientIndex) {
    return IntStream.range(0, firmCount)
        .filter(firm -> getClientIndex(firm) == clientIndex)
        .toArray();
  }
}
