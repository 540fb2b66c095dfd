package dev.novara.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class FrameCipherTest {
  private static final int MAX_FRAME_BYTES = 10_000;
  private static final byte[] ORDER = "firm 3 sells at 777".getBytes(ISO_8859_1);

  /** Equal and unequal neighbours of one length, for the digest that a sender reuses. */
  static final List<byte[]> PAYLOADS =
      List.of(
          new byte[0],
          ORDER,
          ORDER,
          "firm 3 sells at 778".getBytes(ISO_8859_1),
          ORDER,
          new byte[2 * FrameCipher.CHUNK_BYTES + 1],
          new byte[1]);

  private static final FrameWriter WRITER =
      new FrameWriter(MAX_FRAME_BYTES, new OutgoingPayload(MAX_FRAME_BYTES));

  private final FrameCipher cipher = createCipher();

  @Test
  void hidesThePayloadAndItsRepetition() throws IOException {
    byte[] first = sealFrame(cipher, ORDER);
    byte[] second = sealFrame(cipher, ORDER);
    assertThat(new String(first, ISO_8859_1)).doesNotContain("firm", "777");
    assertThat(ByteBuffer.wrap(second, 4, 8)).isNotEqualTo(ByteBuffer.wrap(first, 4, 8));
    assertThat(receiveFrames(first, second))
        .containsExactly(ByteBuffer.wrap(ORDER), ByteBuffer.wrap(ORDER));
  }

  @Test
  void deliversNothingAfterAnyFlippedBit() throws IOException {
    byte[] first = sealFrame(cipher, ORDER);
    byte[] second = sealFrame(cipher, ORDER);
    for (int bitIndex = 0; bitIndex < 8 * first.length; bitIndex++) {
      byte[] changed = first.clone();
      changed[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      assertThat(receiveFrames(changed, second)).isEmpty();
    }
  }

  /** Empty frames use none of the key stream, so only the sequence number tells them apart. */
  @Test
  void refusesRepeatedAndDroppedFrames() throws IOException {
    byte[] first = sealFrame(cipher, new byte[0]);
    byte[] second = sealFrame(cipher, new byte[0]);
    assertThat(receiveFrames(first, second)).hasSize(2);
    assertThat(receiveFrames(first, first, second)).hasSize(1);
    assertThat(receiveFrames(second)).isEmpty();
  }

  static FrameCipher createCipher() {
    return new FrameCipher(new byte[32], new byte[32]);
  }

  static byte[] sealFrame(FrameCipher cipher, byte[] payload) throws IOException {
    var output = new ByteArrayOutputStream();
    assertThat(WRITER.offer(cipher, new UnsafeBuffer(payload), 0, payload.length)).isTrue();
    WRITER.writeTo(Channels.newChannel(output));
    return output.toByteArray();
  }

  /** Returns the payloads before the end of the stream or the first invalid frame. */
  static List<ByteBuffer> receivePayloads(FrameReader reader, ReadableByteChannel channel)
      throws IOException {
    FrameCipher cipher = createCipher();
    List<ByteBuffer> payloads = new ArrayList<>();
    reader.clear();
    try {
      while (reader.readFrom(channel)) {
        while (reader.nextFrame(cipher)) {
          byte[] payload = new byte[reader.getFrameLength()];
          reader.getBuffer().getBytes(reader.getFrameOffset(), payload);
          payloads.add(ByteBuffer.wrap(payload));
        }
      }
    } catch (ProtocolException exception) {
      assertThat(exception.getMessage()).containsAnyOf("failed authentication", "exceeds");
    }
    return payloads;
  }

  private static List<ByteBuffer> receiveFrames(byte[]... frames) throws IOException {
    var stream = new ByteArrayOutputStream();
    for (byte[] frame : frames) {
      stream.write(frame);
    }
    return receivePayloads(
        new FrameReader(MAX_FRAME_BYTES),
        Channels.newChannel(new ByteArrayInputStream(stream.toByteArray())));
  }
}
