package dev.novara.protocol.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends the input as the payloads of frames, through short reads and writes, and then passes the
 * input itself as a stream, of which no frame may be delivered.
 */
public final class FrameFuzzer {
  private static final int MAX_FRAME_BYTES = 255;
  private static final FrameReader READER = new FrameReader(MAX_FRAME_BYTES);
  private static final FrameWriter WRITER =
      new FrameWriter(
          MAX_FRAME_BYTES + FrameWriter.OVERHEAD_BYTES + 3, new OutgoingPayload(MAX_FRAME_BYTES));

  private FrameFuzzer() {}

  public static List<byte[]> createSeeds() {
    ByteBuffer stream = ByteBuffer.allocate(900).order(LITTLE_ENDIAN);
    for (int length : new int[] {1, 0, 200, MAX_FRAME_BYTES, 5, 250}) {
      stream.putInt(length);
      for (int index = 0; index < length; index++) {
        stream.put((byte) (length + index));
      }
    }
    return List.of(stream.array());
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    var channel = new ShortChannel(ByteBuffer.allocate(0), input.length);
    FrameCipher cipher = FrameCipherTest.createCipher();
    List<ByteBuffer> sentPayloads = new ArrayList<>();
    WRITER.clear();
    for (int offset = 0; offset < input.length; ) {
      int length = Math.min(Byte.toUnsignedInt(input[offset++]), input.length - offset);
      while (!WRITER.offer(cipher, new UnsafeBuffer(input), offset, length)) {
        WRITER.writeTo(channel);
      }
      sentPayloads.add(ByteBuffer.wrap(input, offset, length));
      offset += length;
    }
    while (WRITER.getQueuedBytes() > 0) {
      WRITER.writeTo(channel);
    }
    assertThat(receivePayloads(channel.written.flip())).isEqualTo(sentPayloads);
    assertThat(receivePayloads(ByteBuffer.wrap(input))).isEmpty();
  }

  private static List<ByteBuffer> receivePayloads(ByteBuffer stream) throws IOException {
    return FrameCipherTest.receivePayloads(READER, new ShortChannel(stream, 0));
  }

  /** Transfers a varying small count of bytes per call. */
  private static final class ShortChannel implements ByteChannel {
    private final ByteBuffer unread;
    private final ByteBuffer written;
    private int callCount;

    ShortChannel(ByteBuffer unread, int maxFrameCount) {
      this.unread = unread;
      written = ByteBuffer.allocate(maxFrameCount * FrameWriter.OVERHEAD_BYTES);
      callCount = unread.remaining() + maxFrameCount;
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
