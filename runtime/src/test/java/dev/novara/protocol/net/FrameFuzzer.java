package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.Arrays;
import java.util.List;

/** Splits the input into frames and joins them again, through short reads and writes. */
public final class FrameFuzzer {
  private static final int MAX_FRAME_BYTES = 300;
  private static final FrameReader READER = new FrameReader(MAX_FRAME_BYTES);
  private static final FrameWriter WRITER = new FrameWriter(MAX_FRAME_BYTES + 7);

  private FrameFuzzer() {}

  public static List<byte[]> createSeeds() {
    ByteBuffer stream = ByteBuffer.allocate(900).order(LITTLE_ENDIAN);
    for (int length : new int[] {0, 1, 200, MAX_FRAME_BYTES, 5, 290}) {
      stream.putInt(length);
      for (int index = 0; index < length; index++) {
        stream.put((byte) (length + index));
      }
    }
    return List.of(stream.array());
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    var channel = new ShortChannel(input);
    READER.clear();
    WRITER.clear();
    boolean isRefused = false;
    try {
      while (READER.readFrom(channel)) {
        while (READER.nextFrame()) {
          while (!WRITER.offer(
              READER.getBuffer(), READER.getFrameOffset(), READER.getFrameLength())) {
            WRITER.writeTo(channel);
          }
        }
      }
    } catch (ProtocolException exception) {
      isRefused = true;
    }
    while (WRITER.getQueuedBytes() > 0) {
      WRITER.writeTo(channel);
    }

    ByteBuffer expected = ByteBuffer.wrap(input).order(LITTLE_ENDIAN);
    long length = 0;
    while (expected.remaining() >= Integer.BYTES) {
      length = Integer.toUnsignedLong(expected.getInt(expected.position()));
      if (length > Math.min(MAX_FRAME_BYTES, expected.remaining() - Integer.BYTES)) {
        break;
      }
      expected.position(expected.position() + Integer.BYTES + (int) length);
    }
    assertThat(isRefused).isEqualTo(length > MAX_FRAME_BYTES);
    assertThat(channel.written.flip())
        .isEqualTo(ByteBuffer.wrap(Arrays.copyOf(input, expected.position())));
  }

  /** Transfers a varying small count of bytes per call. */
  private static final class ShortChannel implements ByteChannel {
    private final ByteBuffer unread;
    private final ByteBuffer written;
    private int callCount;

    ShortChannel(byte[] input) {
      unread = ByteBuffer.wrap(input);
      written = ByteBuffer.allocate(input.length);
      callCount = input.length;
    }

    @Override
    public int read(ByteBuffer target) {
      return unread.hasRemaining() ? transferBytes(unread, target) : -1;
    }

    @Override
    public int write(ByteBuffer source) {
      return transferBytes(source, written);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}

    private int transferBytes(ByteBuffer source, ByteBuffer target) {
      int count =
          Math.min(callCount++ * 37 % 101, Math.min(source.remaining(), target.remaining()));
      target.put(source.slice(source.position(), count));
      source.position(source.position() + count);
      return count;
    }
  }
}
