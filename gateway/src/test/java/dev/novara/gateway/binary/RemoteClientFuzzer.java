package dev.novara.gateway.binary;

import dev.novara.client.LaneClientOptions;
import dev.novara.client.OrderEvent;
import dev.novara.client.OrderRequest;
import dev.novara.client.RemoteClient;
import dev.novara.client.RequestType;
import dev.novara.client.Response;
import dev.novara.client.Side;
import dev.novara.client.TradingListener;
import dev.novara.client.remote.GatewayConnection;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.MessageWriter;
import dev.novara.client.remote.codec.EventEncoder;
import dev.novara.client.remote.codec.ReplayedStepEncoder;
import dev.novara.client.remote.codec.ResponseEncoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.gateway.log.Replay;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.feed.FeedRecord;
import dev.novara.protocol.lane.EventWords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.CachedNanoClock;

/** A gateway's messages cause no exception but a NovaraException, and no second response. */
public final class RemoteClientFuzzer {
  private static final int PART_BYTES = 23;

  private RemoteClientFuzzer() {}

  public static List<byte[]> createSeeds() {
    var output = new SessionOutput();
    output.appendUnbound(UnboundCause.CHALLENGE, 1);
    output.appendEpoch(0, new EpochHistory.Entry(1, 1, 1, 0));
    output.appendBound(1, 1);
    output.appendHeartbeat();
    output.appendFinality(1);
    output.writer.append(new ResponseEncoder()).step(2).resultCode((short) 2);
    long header = EventWords.packHeader(1, ModelLog.FIRM, EventWords.TAKER_FILL, 0);
    Replay.encodeEvent(output.writer.append(new EventEncoder()), header, 2, 1, 1);
    output.appendUnbound(UnboundCause.EPOCH_ENDED, 0);
    output.appendFinality(1);
    output.appendEpoch(1, new EpochHistory.Entry(2, 2, 2, 0));
    output
        .writer
        .append(new ReplayedStepEncoder())
        .stepRecord(FeedRecord.STEP_WORD, 2)
        .stepRecord(FeedRecord.EPOCH_WORD, 2);
    output.appendBound(2, 3);
    output.appendLogout(true, "reason");
    return List.of(BinarySessionFuzzer.getBytes(output.writer));
  }

  public static void fuzzerTestOneInput(byte[] input) {
    var pipe = new Pipe(count -> count);
    var connection =
        new GatewayConnection(pipe.createPeer(), new MessageReader(), new MessageWriter(), 1, 1000);
    var listener =
        new TradingListener() {
          long responseCount;
          long finalCount;

          @Override
          public void onEventFinal(OrderEvent event) {
            // Every event takes at least one byte of the input.
            if (++finalCount > input.length) {
              throw new AssertionError("more events are final than the input can hold");
            }
          }

          @Override
          public void onEventGap(long firstStep, long lastStep) {}

          @Override
          public void onResponse(Response response) {
            if (response.getSequence() != responseCount++) {
              throw new AssertionError("response " + response.getSequence() + " is out of order");
            }
          }
        };
    try (var client =
        new RemoteClient(
            BinarySimulation.CONFIG,
            listener,
            new LaneClientOptions().setResumeStep(1),
            new CachedNanoClock(),
            index ->
                index == 0
                    ? CompletableFuture.completedFuture(connection)
                    : new CompletableFuture<>())) {
      for (int offset = 0; offset < input.length; offset += PART_BYTES) {
        pipe.write(ByteBuffer.wrap(input, offset, Math.min(PART_BYTES, input.length - offset)));
        client.poll();
        client.offer(
            new OrderRequest()
                .setOrder(ModelLog.FIRM, offset + 1, RequestType.LIMIT, Side.BUY, 9, 1));
      }
    } catch (IOException | NovaraException _) {
      // The client has closed the connection, or given up.
    }
  }
}
