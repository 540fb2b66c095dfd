package dev.novara.platform.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.novara.protocol.ingress.InputAge;
import dev.novara.protocol.runtime.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.agrona.UnsafeApi;

/**
 * Reads when a TCP socket has last received data. The kernel records that also while the process is
 * paused, and not for an acknowledgment or the end of the stream.
 */
public final class SocketInputAge implements InputAge {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int TCP_ESTABLISHED = 1;

  /** The offset of {@code tcpi_last_data_recv} in {@code struct tcp_info}. */
  private static final int LAST_DATA_OFFSET = 52;

  private static final int INFO_BYTES = LAST_DATA_OFFSET + Integer.BYTES;

  /** The kernel counts in ticks of at most this length. */
  private static final int MAX_TICK_MILLIS = 10;

  private static final MethodHandle GETSOCKOPT =
      Libc.findFunction(
          "getsockopt",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  private final SocketChannel socket;
  private final int fileDescriptor;

  public SocketInputAge(SocketChannel socket) {
    this.socket = socket;
    fileDescriptor = findFileDescriptor(socket);
  }

  /** Links the downcall, which would otherwise stall the thread of the first measurement. */
  public static void linkDowncall() throws IOException {
    try (var socket = SocketChannel.open()) {
      long unused = new SocketInputAge(socket).measureNanos();
    }
  }

  @Override
  public long measureNanos() {
    long ageMillis = readWord(LAST_DATA_OFFSET);
    return ageMillis < 0
        ? UNKNOWN_NANOS
        : TimeUnit.MILLISECONDS.toNanos(Math.max(0, ageMillis - MAX_TICK_MILLIS));
  }

  /** Returns false once the kernel has the end of the stream, even behind unread data. */
  public boolean isEstablished() {
    // The state is the first byte.
    return (byte) readWord(0) == TCP_ESTABLISHED;
  }

  /** Returns the unsigned 32 bits at {@code offset} of {@code struct tcp_info}, or -1. */
  private long readWord(int offset) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, INFO_BYTES);
      // Another socket can have the descriptor of a closed one.
      if (readTcpInfo(info, length) != 0 || !socket.isOpen()) {
        return -1;
      }
      return Integer.toUnsignedLong(info.get(JAVA_INT, offset));
    }
  }

  private int readTcpInfo(MemorySegment info, MemorySegment length) {
    try {
      return (int) GETSOCKOPT.invokeExact(fileDescriptor, IPPROTO_TCP, TCP_INFO, info, length);
    } catch (Throwable throwable) {
      throw new IllegalStateException("the downcall of getsockopt failed", throwable);
    }
  }

  /** The JDK has no public accessor. Returns -1 for a class without the field. */
  private static int findFileDescriptor(SocketChannel socket) {
    try {
      return UnsafeApi.getInt(
          socket, UnsafeApi.objectFieldOffset(socket.getClass().getDeclaredField("fdVal")));
    } catch (NoSuchFieldException _) {
      return -1;
    }
  }
}
