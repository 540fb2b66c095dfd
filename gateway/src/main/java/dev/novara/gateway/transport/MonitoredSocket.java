package dev.novara.gateway.transport;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A TCP socket that records how its peer ended the connection. The TLS socket above it hides that:
 * the kernel reports a reset only once, and TLS ignores a failure to write its closing alert.
 */
final class MonitoredSocket extends Socket {
  /** Accepts sockets of this class. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

    @Override
    public MonitoredSocket accept() throws IOException {
      var socket = new MonitoredSocket();
      implAccept(socket);
      return socket;
    }
  }

  /** A peer that shuts its socket down and then closes it sends its reset right after the FIN. */
  private static final long RESET_DELAY_NANOS = 2_000_000;

  private volatile BooleanSupplier isEndAwaited = () -> false;
  private volatile boolean hasFailed;
  private volatile boolean hasOrderlyEnd;

  /** An end is examined, and can be orderly, only while {@code condition} holds. */
  void setEndCondition(BooleanSupplier condition) {
    isEndAwaited = condition;
  }

  /**
   * Returns whether the input ends without more bytes or a reset. It blocks until that is known.
   */
  boolean waitForOrderlyEnd() {
    try {
      return hasOrderlyEnd || (getInputStream().read(new byte[1]) < 0 && hasOrderlyEnd);
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * After a FIN, only a write reports a reset. That is the closing alert of TLS, which then shuts
   * the output down, or else an urgent byte, which is no part of the TLS stream.
   */
  private void checkReset(boolean isFin) {
    try {
      TimeUnit.NANOSECONDS.sleep(RESET_DELAY_NANOS);
      if (isFin && !isOutputShutdown()) {
        sendUrgentData(0);
      }
      hasOrderlyEnd = isFin;
    } catch (IOException | InterruptedException _) {
      hasFailed = true;
    }
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          int byteCount = in.read(bytes, offset, length);
          if (!hasFailed && !hasOrderlyEnd && isEndAwaited.getAsBoolean()) {
            checkReset(byteCount < 0);
          }
          return byteCount;
        } catch (IOException exception) {
          hasFailed = true;
          throw exception;
        }
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
          out.write(bytes, offset, length);
        } catch (IOException exception) {
          hasFailed = true;
          throw exception;
        }
      }
    };
  }
}
