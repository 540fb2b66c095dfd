package dev.novara.client.remote;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Resolves a host name with the JVM's resolver, past the JVM's cache, whose lifetime only the
 * firm's program may set. That cache is keyed by the exact string, while name services ignore case
 * (RFC 4343), so each lookup uses the next spelling. Any thread may call it.
 */
final class UncachedResolver {
  /** The JDK's default. */
  private static final long CACHE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A longer name has more spellings than a client can use within that time. */
  private static final int MAX_PACED_LETTER_COUNT = 12;

  private final String host;

  /** How long each spelling is used, so that its cached answer has expired at its next turn. */
  private final long spellingNanos;

  private int spellingIndex = -1;
  private long spellingEndNanos;

  UncachedResolver(String host) {
    this.host = host;
    long letterCount = host.chars().filter(UncachedResolver::isAsciiLetter).count();
    spellingNanos = letterCount > MAX_PACED_LETTER_COUNT ? 0 : CACHE_NANOS >> letterCount;
  }

  InetAddress resolveHost() throws IOException {
    String hostsFile = System.getProperty("jdk.net.hosts.file");
    if (hostsFile != null) {
      return findInHostsFile(Path.of(hostsFile));
    }
    try {
      // The zone of an IPv6 literal is case-sensitive.
      return InetAddress.getByName(host.contains(":") ? host : selectSpelling(System.nanoTime()));
    } catch (UnknownHostException _) {
      return resolveExactSpelling();
    }
  }

  /**
   * Reads the file that replaces the JVM's resolver, whose own reader is case-sensitive. Each line
   * has an address and its names, and IPv4 is preferred, as {@link InetAddress} specifies.
   */
  private InetAddress findInHostsFile(Path path) throws IOException {
    List<InetAddress> addresses = new ArrayList<>();
    for (String line :
        Files.exists(path) ? Files.readAllLines(path, ISO_8859_1) : List.<String>of()) {
      List<String> fields = List.of(line.replaceFirst("#.*", "").strip().split("\\s+", -1));
      if (fields.stream().skip(1).anyMatch(host::equalsIgnoreCase)) {
        addresses.add(InetAddress.getByName(fields.getFirst()));
      }
    }
    boolean prefersIpv6 = Boolean.getBoolean("java.net.preferIPv6Addresses");
    addresses.sort(Comparator.comparing(address -> address instanceof Inet6Address != prefersIpv6));
    return addresses.isEmpty() ? resolveExactSpelling() : addresses.getFirst();
  }

  /** A program's own resolver can be case-sensitive, and so remains cached. */
  private InetAddress resolveExactSpelling() throws UnknownHostException {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException _) {
      throw new UnknownHostException("cannot resolve host " + host);
    }
  }

  /** Each bit of the spelling's index toggles the case of one ASCII letter. */
  synchronized String selectSpelling(long nowNanos) {
    if (spellingIndex < 0 || nowNanos - spellingEndNanos >= 0) {
      spellingIndex = (spellingIndex + 1) & Integer.MAX_VALUE;
      spellingEndNanos = nowNanos + spellingNanos;
    }
    char[] characters = host.toCharArray();
    int bits = spellingIndex;
    for (int index = 0; index < characters.length; index++) {
      if (isAsciiLetter(characters[index])) {
        characters[index] ^= (char) ((bits & 1) * ('a' - 'A'));
        bits >>>= 1;
      }
    }
    return new String(characters);
  }

  private static boolean isAsciiLetter(int character) {
    return character < 128 && Character.isLetter(character);
  }
}
