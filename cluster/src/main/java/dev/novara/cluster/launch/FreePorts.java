package dev.novara.cluster.launch;

import dev.novara.protocol.NovaraException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Random;

/**
 * Finds loopback ports that are not in use, and that no other call has returned in the last minute.
 */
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
            .filter(FreePorts::tryReservePort)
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

  /**
   * Leaves a connection on the port in TIME_WAIT. For 60 s, Linux then refuses another call's bind,
   * which lacks SO_REUSEADDR, but not that of the server, which sets it.
   */
  private static boolean tryReservePort(int port) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    try (var server = new ServerSocket();
        var client = new Socket()) {
      server.setReuseAddress(false);
      server.bind(address);
      client.connect(address);
      // The side that closes first keeps the state.
      try (Socket connection = server.accept()) {
        connection.setReuseAddress(true);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
