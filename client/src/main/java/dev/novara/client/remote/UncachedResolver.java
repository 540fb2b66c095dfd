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
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Resolves a host name with the JVM's resolver, past the JVM's cache, whose lifetime only the
 * firm's program may set. That cache is keyed by the exact string, while name services ignore case
 * (RFC 4343), so each lookup uses the next spelling. Any thread may call it.
 */
final class UncachedResolver {
  private final String host;
  private final AtomicInteger lookupCount = new AtomicInteger();

  UncachedResolver(String host) {
    this.host = host;
  }

  InetAddress resolveHost() throws IOException {
    String hostsFile = System.getProperty("jdk.net.hosts.file");
    if (hostsFile != null) {
      return findInHostsFile(Path.of(hostsFile));
    }
    try {
      // The zone of an IPv6 literal is case-sensitive.
      return InetAddress.getByName(host.contains(":") ? host : createNextSpelling());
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

  /** Each bit of the count of earlier lookups toggles the case of one ASCII letter. */
  private String createNextSpelling() {
    char[] characters = host.toCharArray();
    int bits = lookupCount.getAndIncrement();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] < 128 && Character.isLetter(characters[index])) {
        characters[index] ^= (char) ((bits & 1) * ('a' - 'A'));
        bits >>>= 1;
      }
    }
    return new String(characters);
  }
}
