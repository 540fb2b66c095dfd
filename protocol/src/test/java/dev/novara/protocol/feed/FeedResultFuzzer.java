package dev.novara.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.NovaraException;
import dev.novara.protocol.VenueLimit;
import dev.novara.protocol.certificate.Certificate;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A query result or certificate is refused, or decodes to a value with a stable encoding. */
public final class FeedResultFuzzer {
  private FeedResultFuzzer() {}

  public static List<byte[]> createSeeds() throws IOException {
    try (InputStream certificate =
        FeedResultFuzzer.class.getResourceAsStream("/certificate-v1.bin")) {
      return List.of(
          certificate.readAllBytes(),
          new ReplicaStatus(ReplicaState.SYNCED, true, false, 1, 2, 3, 4, 5, 6, 7, 8).encode(),
          new ControlState(
                  1,
                  true,
                  Map.of(VenueLimit.MAX_PRICE, 2L),
                  List.of(new ControlState.Firm(3, true, 4, Map.of())))
              .encode(),
          new Depth(1, 2, List.of(new Depth.Level(3, 4)), List.of()).encode(),
          new OpenOrders(1, 2, true, List.of(new OpenOrders.Order(3, 1, 4, 5))).encode());
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkCodec(input, Certificate::decode, Certificate::encode);
    checkCodec(input, ReplicaStatus::decode, ReplicaStatus::encode);
    checkCodec(input, ControlState::decode, ControlState::encode);
    checkCodec(input, Depth::decode, Depth::encode);
    checkCodec(input, OpenOrders::decode, OpenOrders::encode);
  }

  private static <T> void checkCodec(
      byte[] input, Function<byte[], T> decoder, Function<T, byte[]> encoder) {
    T value;
    try {
      value = decoder.apply(input);
    } catch (NovaraException refusal) {
      return;
    }
    byte[] encoded = encoder.apply(value);
    assertThat(encoded).hasSameSizeAs(input).isEqualTo(encoder.apply(decoder.apply(encoded)));
  }
}
