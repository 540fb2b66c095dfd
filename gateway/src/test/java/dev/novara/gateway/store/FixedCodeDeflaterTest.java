package dev.novara.gateway.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The JDK's zlib is the reference decoder. */
final class FixedCodeDeflaterTest {
  private static final byte[] DICTIONARY =
      "next_sender_number\"bookOrderId\":,\"clOrdId\":\"".getBytes(US_ASCII);

  private final FixedCodeDeflater deflater = new FixedCodeDeflater(DICTIONARY);
  private final Inflater inflater = new Inflater(true);
  private final Random random = new Random(1);

  @AfterEach
  void closeInflater() {
    inflater.end();
  }

  @Test
  void theDictionaryIsOneMatch() throws DataFormatException {
    assertThat(checkRoundTrip(DICTIONARY)).isLessThanOrEqualTo(4);
  }

  @Test
  void encodesARunOfEveryLength() throws DataFormatException {
    for (int byteCount = 0; byteCount < 600; byteCount++) {
      assertThat(checkRoundTrip(new byte[byteCount])).isLessThan(12);
    }
  }

  @Test
  void encodesAMatchAtEveryDistanceAndNoneBeyondTheWindow() throws DataFormatException {
    byte[] marker = new byte[8];
    random.nextBytes(marker);
    for (int distance = marker.length; distance < 66_000; distance++) {
      if (distance < 33_000 || distance > 65_500) {
        byte[] input = Arrays.copyOf(marker, distance + marker.length);
        System.arraycopy(marker, 0, input, distance, marker.length);
        var unused = checkRoundTrip(input);
      }
    }
  }

  @Test
  void encodesRandomInputWithRepetitions() throws DataFormatException {
    for (int count = 0; count < 2000; count++) {
      byte[] input = new byte[random.nextInt(1 << random.nextInt(1, 19))];
      random.nextBytes(input);
      int maxLiteralCount = 1 << random.nextInt(12);
      for (int offset = 1; offset < input.length; offset += random.nextInt(maxLiteralCount)) {
        int length = Math.min(input.length - offset, random.nextInt(1, 300));
        System.arraycopy(input, random.nextInt(offset), input, offset, length);
        offset += length;
      }
      var unused = checkRoundTrip(input);
    }
  }

  @Test
  void encodesInputThatNeedsNineBitsForEachByte() throws DataFormatException {
    for (int byteCount = 0; byteCount < 3000; byteCount++) {
      byte[] input = new byte[byteCount];
      for (int index = 0; index < byteCount; index++) {
        input[index] = (byte) random.nextInt(144, 256);
      }
      assertThat(checkRoundTrip(input)).isGreaterThan(byteCount);
    }
  }

  /** Returns the compressed size of {@code input}. */
  private int checkRoundTrip(byte[] input) throws DataFormatException {
    ByteBuffer block = deflater.deflateBytes(input, input.length);
    int blockBytes = block.remaining();
    inflater.reset();
    inflater.setDictionary(DICTIONARY);
    inflater.setInput(block);
    byte[] output = new byte[input.length + 1];
    int outputBytes = inflater.inflate(output);
    assertThat(Arrays.mismatch(output, 0, outputBytes, input, 0, input.length)).isEqualTo(-1);
    assertThat(inflater.finished()).isTrue();
    assertThat(inflater.getRemaining()).isZero();
    return blockBytes;
  }
}
