package dev.novara.client;

import dev.novara.protocol.NovaraException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Where a {@link TradingSession} finds the venue and its own data.
 *
 * @param keyDirectory holds the cluster's public keys and the key of the lane
 * @param feedAddresses the feed address of each replica, by replica index
 * @param checkpointFile holds the positions; it must be on a disk that outlives a reboot
 */
public record TradingConfig(
    Path laneDirectory,
    Path keyDirectory,
    List<InetSocketAddress> feedAddresses,
    Path checkpointFile) {
  public TradingConfig {
    feedAddresses = List.copyOf(feedAddresses);
  }

  /** Takes three paths, and the feed addresses as {@code HOST:PORT,HOST:PORT,...}. */
  public static TradingConfig parse(
      String laneDirectory, String keyDirectory, String feedAddresses, String checkpointFile) {
    return new TradingConfig(
        Path.of(laneDirectory),
        Path.of(keyDirectory),
        parseAddresses("feed", feedAddresses),
        Path.of(checkpointFile));
  }

  /** {@code kind} names the addresses in an error. */
  static List<InetSocketAddress> parseAddresses(String kind, String list) {
    return Arrays.stream(list.split(",", -1)).map(text -> parseAddress(kind, text)).toList();
  }

  private static InetSocketAddress parseAddress(String kind, String text) {
    try {
      URI uri = new URI("//" + text).parseServerAuthority();
      return new InetSocketAddress(uri.getHost(), uri.getPort());
    } catch (URISyntaxException | IllegalArgumentException exception) {
      throw new NovaraException(
          "the " + kind + " address '" + text + "' is not HOST:PORT", exception);
    }
  }
}
