package dev.novara.cluster.launch;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Random;

/** Finds loopback ports that are not in use. */
public final class FreePorts {
  // Linux gives ports from 32768 up to outgoing connections, which could take the port of a replica
  // while it restarts.
  private static final int FIRST_PORT = 10_000;
  private static final int END_PORT = 32_768;
  private static final int ATTEMPT_COUNT = 1_000;

  private FreePorts() {}

  public static List<Integer> findPorts(int count) {
    List<Integer> ports =
        new Random()
            .ints(ATTEMPT_COUNT, FIRST_PORT, END_PORT)
            .distinct()
            .filter(FreePorts::isFree)
            .limit(count)
            .boxed()
            .toList();
    if (ports.size() < count) {
      throw new NovaraException(
          "cannot find "
              + count
              + " free loopback ports from "
              + FIRST_PORT
              + " to "
              + (END_PORT - 1));
    }
    return ports;
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
