package dev.novara.consensus.warmup;

import dev.novara.consensus.proposer.ProposerEndpoint;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Replaces one frame from a replica to a sequencer that starts, starts an election or serves. The
 * first byte selects the frame, and the rest is its new content.
 */
public final class SequencerMessageFuzzer implements Network.Handler {
  private static final int CYCLE_COUNT = 4 * MemoryCluster.CYCLES_PER_TIMEOUT;

  private final ProposerEndpoint endpoint;
  private final byte[] input;
  private int frameCount;

  private SequencerMessageFuzzer(ProposerEndpoint endpoint, byte[] input) {
    this.endpoint = endpoint;
    this.input = input;
  }

  public static List<byte[]> createSeeds() {
    return ReplicationMessageFuzzer.createSeeds();
  }

  /** Jazzer instruments each class as it loads, which must not count towards an input's timeout. */
  public static void fuzzerInitialize() {
    fuzzerTestOneInput(createSeeds().getFirst());
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length == 0) {
      return;
    }
    ScriptedCluster cluster = ScriptedCluster.createFormatted();
    cluster.startSequencer(0);
    // The loop below runs the sequencer, with this class as its handler.
    MemoryCluster.Sequencer sequencer = cluster.sequencers.remove(0);
    var fuzzer = new SequencerMessageFuzzer(sequencer.endpoint(), input);
    for (long cycle = 1; cycle <= CYCLE_COUNT; cycle++) {
      cluster.runCycle();
      sequencer.network().poll(fuzzer, 0);
      sequencer.endpoint().doWork(cycle * MemoryCluster.CYCLE_NANOS);
    }
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    if (frameCount++ == Byte.toUnsignedInt(input[0])) {
      endpoint.onFrame(connection, new UnsafeBuffer(input), 1, input.length - 1);
    } else {
      endpoint.onFrame(connection, buffer, offset, length);
    }
  }

  @Override
  public void onConnected(Connection connection) {
    endpoint.onConnected(connection);
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    endpoint.onClosed(connection, isRefused);
  }
}
