package dev.novara.client.remote;

import java.net.InetAddress;
import java.net.UnknownHostException;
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

  InetAddress resolveHost() throws UnknownHostException {
    try {
      // The zone of an IPv6 literal is case-sensitive.
      return InetAddress.getByName(host.contains(":") ? host : createNextSpelling());
    } catch (UnknownHostException _) {
      return resolveExactSpelling();
    }
  }

  /** The resolver of {@code jdk.net.hosts.file} is case-sensitive, and so remains cached. */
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
