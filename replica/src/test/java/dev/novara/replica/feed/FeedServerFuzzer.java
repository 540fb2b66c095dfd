package dev.novara.replica.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.certificate.VoteSigner;
import dev.novara.protocol.feed.FeedMessages;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.feed.FeedRequest;
import dev.novara.protocol.feed.FeedStep;
import dev.novara.protocol.net.Principal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** No sequence of requests from lane 1 may stop a replica or reveal a firm of another lane. */
public final class FeedServerFuzzer {
  private static final int MAX_REQUEST_COUNT = 16;
  private static final CachedNanoClock CLOCK = new CachedNanoClock();
  private static final ScriptedNetwork NETWORK = new ScriptedNetwork(Principal.ofLane(1));
  private static final ScriptedReplica REPLICA = createReplica();

  private FeedServerFuzzer() {}

  public static List<byte[]> createSeeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (int type = FeedRequest.SUBSCRIBE; type <= FeedRequest.PRUNE; type++) {
      var buffer = new UnsafeBuffer(new byte[FeedRequest.BYTES]);
      new FeedRequest(type, 1, 2, 250, 0).encode(buffer);
      seeds.add(buffer.byteArray());
    }
    return seeds;
  }

  public static void fuzzerTestOneInput(byte[] input) {
    for (byte[] message : sendRequests(input)) {
      var buffer = new UnsafeBuffer(message);
      if (FeedMessages.decodeType(buffer, 0, message.length) != FeedMessages.RECORDS) {
        continue;
      }
      var step = new FeedStep();
      for (int offset = FeedMessages.RECORDS_OFFSET;
          offset < message.length;
          offset += FeedRecord.BYTES) {
        step.wrap(buffer, offset);
        boolean isHidden = step.getFirm() == FeedRecord.HIDDEN_FIRM;
        assertThat(isHidden ? step.getClientOrderId() == 0 : step.getFirm() % 3 == 1).isTrue();
      }
    }
  }

  /** Sends {@code input} as requests on a new connection, and returns the replica's messages. */
  static List<byte[]> sendRequests(byte[] input) {
    NETWORK.resetConnection();
    runCycle();
    NETWORK.outbound.clear();
    int length = Math.min(input.length, MAX_REQUEST_COUNT * FeedRequest.BYTES);
    for (int offset = 0; offset < length; offset += FeedRequest.BYTES) {
      NETWORK.inbound.add(
          Arrays.copyOfRange(input, offset, Math.min(length, offset + FeedRequest.BYTES)));
    }
    for (int cycle = 0; cycle < MAX_REQUEST_COUNT + 8; cycle++) {
      runCycle();
    }
    return NETWORK.outbound;
  }

  private static void runCycle() {
    CLOCK.advance(100_000);
    REPLICA.runDutyCycle();
  }

  private static ScriptedReplica createReplica() {
    var replica =
        new ScriptedReplica(
            0,
            _ -> NETWORK,
            new VoteSigner(1, 0, new byte[32]),
            FeedSettings.createSmall(10_000, 60_000_000_000L),
            CLOCK);
    try (var log = new GeneratedLog(1)) {
      log.addRandomBlocks(10);
      replica.finalizeBlocks(log);
      for (int cycle = 0; cycle < 20; cycle++) {
        replica.runDutyCycle();
      }
    }
    return replica;
  }
}
