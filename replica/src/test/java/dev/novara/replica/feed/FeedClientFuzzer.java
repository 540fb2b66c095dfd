package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.feed.FeedException;
import dev.novara.client.feed.FeedListener;
import dev.novara.client.feed.HistoryDivergedException;
import dev.novara.protocol.feed.FeedFilter;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * No sequence of messages may make a client deliver a gap or a repeat. The input is a list of
 * messages, each after its 16-bit length.
 */
public final class FeedClientFuzzer {
  private static final long FIRST_STEP = 250;

  private FeedClientFuzzer() {}

  public static List<byte[]> createSeeds() {
    var request = new UnsafeBuffer(new byte[FeedRequest.BYTES]);
    new FeedRequest(FeedRequest.SUBSCRIBE, 1, 2, FIRST_STEP, 0).encode(request);
    ByteBuffer seed = ByteBuffer.allocate(1 << 16);
    FeedServerFuzzer.sendRequests(request.byteArray()).stream()
        .limit(4)
        .forEach(message -> seed.putChar((char) message.length).put(message));
    return List.of(Arrays.copyOf(seed.array(), seed.position()));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    countDeliveredSteps(input);
  }

  static long countDeliveredSteps(byte[] input) {
    var network = new ScriptedNetwork(Principal.ofReplica(0));
    for (ByteBuffer bytes = ByteBuffer.wrap(input); bytes.remaining() >= 2; ) {
      byte[] frame = new byte[Math.min(bytes.getChar(), bytes.remaining())];
      bytes.get(frame);
      network.inbound.add(frame);
    }
    var checker = new GapChecker();
    var address = InetSocketAddress.createUnresolved("replica0", 1);
    try (var client = new FeedClient(network, () -> 0, List.of(address), 0, 1000, checker)) {
      client.subscribe(FIRST_STEP, FeedFilter.ALL);
      while (!network.inbound.isEmpty()) {
        client.poll(0);
      }
    } catch (HistoryDivergedException exception) {
      assertThat(exception.getLastCommonStep()).isNotNegative();
    } catch (FeedException exception) {
      assertThat(exception.getMessage()).contains("replica0");
    }
    return checker.nextStep - FIRST_STEP;
  }

  private static final class GapChecker implements FeedListener {
    private long nextStep = FIRST_STEP;

    @Override
    public void onStep(FeedStep step) {
      assertThat(step.getStep()).isEqualTo(nextStep++);
    }

    @Override
    public void onProgress(long step) {
      assertThat(step).isLessThan(nextStep);
    }
  }
}
