package dev.novara.cli.status;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Probes the port of a gateway whose counters are on another host. */
record GatewayProbe(Duration timeout) {
  /**
   * The kernel accepts a connection for a paused process too, but only a running one closes it
   * after the end of its input. A firewall that drops packets shows nothing, and gives REMOTE.
   */
  ProcessState probePort(String host, int port) {
    int timeoutMillis = Math.toIntExact(timeout.toMillis());
    var socket = new Socket();
    try (socket) {
      socket.connect(new InetSocketAddress(host, port), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.shutdownOutput();
      int _ = socket.getInputStream().read();
      return ProcessState.REMOTE;
    } catch (ConnectException _) {
      return ProcessState.STOPPED;
    } catch (SocketTimeoutException _) {
      return socket.isConnected() ? ProcessState.PAUSED : ProcessState.REMOTE;
    } catch (IOException _) {
      return ProcessState.REMOTE;
    }
  }
}
