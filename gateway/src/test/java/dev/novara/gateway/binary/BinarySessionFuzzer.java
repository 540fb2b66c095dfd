package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.remote.GatewayConnection;
import dev.novara.client.remote.MessageWriter;
import dev.novara.client.remote.codec.BindEncoder;
import dev.novara.client.remote.codec.HeartbeatEncoder;
import dev.novara.client.remote.codec.OrderQueryEncoder;
import dev.novara.client.remote.codec.RequestEncoder;
import dev.novara.client.remote.codec.UnbindEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** No input of a bound client makes the gateway throw, or exceed its limit on output. */
public final class BinarySessionFuzzer {
  private static final int PART_BYTES = 23;

  private BinarySessionFuzzer() {}

  public static List<byte[]> createSeeds() {
    var writer = new MessageWriter();
    writer.append(new RequestEncoder()).clientOrderId(1).price(9).requestType((short) 1);
    writer.append(new HeartbeatEncoder());
    writer.append(new OrderQueryEncoder()).minStep(1);
    writer.append(new UnbindEncoder());
    writer.append(new BindEncoder()).disconnectTimeoutNanos(1);
    for (int count = 0; count < 10; count++) {
      writer.append(new HeartbeatEncoder());
    }
    writer.append(new BindEncoder()).challenge(1L << 32 | 2).resumeStep(1);
    return List.of(getBytes(writer));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    var log = new ModelLog();
    var sequencer = new ModelSequencer(log, new Random(1));
    var gateway = new SimulatedGateway(log, sequencer);
    GatewayConnection client = gateway.connect(count -> count);
    BinarySession session = gateway.sessions.getFirst();
    Runnable tick =
        () -> {
          log.finalStep = log.lastStep;
          sequencer.sendOutput();
          gateway.poll(100);
        };
    try {
      for (long challenge : new long[] {0, 1L << 32 | 1}) {
        client.writer().append(new BindEncoder()).challenge(challenge).resumeStep(1);
        client.writer().writeTo(client.stream());
        for (int count = 0; count < 8; count++) {
          tick.run();
        }
      }
      assertThat(session.isBound()).isTrue();
      for (int offset = 0; offset < input.length; offset += PART_BYTES) {
        int length = Math.min(PART_BYTES, input.length - offset);
        client.stream().write(ByteBuffer.wrap(input, offset, length));
        tick.run();
        assertThat(session.output.writer.getByteCount())
            .isLessThanOrEqualTo(BinarySession.MAX_OUTPUT_BYTES);
      }
    } catch (IOException _) {
      assertThat(session.getCloseReason()).isNotNull();
    }
  }

  static byte[] getBytes(MessageWriter writer) {
    var pipe = new Pipe(count -> count);
    ByteBuffer bytes = ByteBuffer.allocate(writer.getByteCount());
    try {
      writer.writeTo(pipe);
      pipe.read(bytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Arrays.copyOf(bytes.array(), bytes.position());
  }
}
