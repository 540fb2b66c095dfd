package dev.novara.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.novara.client.remote.GatewayConnection;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.codec.BindEncoder;
import dev.novara.client.remote.codec.BoundEncoder;
import dev.novara.client.remote.codec.EpochEncoder;
import dev.novara.client.remote.codec.HeartbeatEncoder;
import dev.novara.client.remote.codec.OrderQueryEncoder;
import dev.novara.client.remote.codec.RequestEncoder;
import dev.novara.client.remote.codec.UnbindEncoder;
import dev.novara.client.remote.codec.UnboundCause;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.ingress.IngressMessages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a client that breaks the protocol costs. */
final class BinaryInputTest {
  private final ModelLog log = new ModelLog();
  private final ModelSequencer sequencer = new ModelSequencer(log, new Random(1));
  private final SimulatedGateway gateway = new SimulatedGateway(log, sequencer);
  private final GatewayConnection client = gateway.connect(count -> count);
  private final BinarySession session = gateway.sessions.getFirst();

  @Test
  void bothEndsSurviveMutatedSeeds() {
    mutateSeeds(BinarySessionFuzzer.createSeeds(), BinarySessionFuzzer::fuzzerTestOneInput);
    mutateSeeds(RemoteClientFuzzer.createSeeds(), RemoteClientFuzzer::fuzzerTestOneInput);
  }

  @Test
  void theLargestFinalStepEndsNoEntryOfAnEmptyQueue() {
    var output = new SessionOutput();
    output.appendUnbound(UnboundCause.CHALLENGE, 1);
    output.appendEpoch(0, new EpochHistory.Entry(1, 1, 1, 0));
    output.appendBound(1, 1);
    output.appendFinality(Long.MAX_VALUE);

    assertThatNoException()
        .isThrownBy(
            () ->
                RemoteClientFuzzer.fuzzerTestOneInput(BinarySessionFuzzer.getBytes(output.writer)));
  }

  @Test
  void aRequestAboveTheWindowEndsTheConnection() throws IOException {
    for (long challenge : new long[] {0, 1L << 32 | 1}) {
      client.writer().append(new BindEncoder()).challenge(challenge).resumeStep(1);
      exchange(100);
    }
    for (int count = 0; count < IngressMessages.MAX_OPEN_REQUESTS; count++) {
      client.writer().append(new RequestEncoder()).slackNanos(0).flags((short) 0);
    }
    exchange(0);
    assertThat(session.isBound()).isTrue();

    client.writer().append(new RequestEncoder());
    exchange(0);
    assertThat(session.getCloseReason()).contains("at most 1024 requests");
    assertThat(gateway.up).hasSize(IngressMessages.MAX_OPEN_REQUESTS);
  }

  /** A client discards the messages of a bind that it has abandoned. */
  @Test
  void eachBindOfAConnectionGetsTheEpochs() throws IOException {
    for (int count = 1; count <= 2; count++) {
      client.writer().append(new UnbindEncoder());
      for (long challenge : new long[] {0, 1L << 32 | count}) {
        client.writer().append(new BindEncoder()).challenge(challenge).resumeStep(1);
        exchange(100);
      }
      List<Integer> templateIds = new ArrayList<>();
      MessageReader reader = client.reader();
      for (reader.readFrom(client.stream()); reader.hasMessage(); reader.consumeMessage()) {
        templateIds.add(reader.getTemplateId());
      }
      assertThat(templateIds).endsWith(EpochEncoder.TEMPLATE_ID, BoundEncoder.TEMPLATE_ID);
    }
  }

  @Test
  void aRequestBeforeBoundEndsTheConnection() throws IOException {
    client.writer().append(new BindEncoder());
    client.writer().append(new RequestEncoder());
    exchange(0);
    assertThat(session.getCloseReason()).contains("must follow Bound");
  }

  @Test
  void aClientThatSendsWithoutReadingIsDisconnected() throws IOException {
    while (session.getCloseReason() == null) {
      assertThat(session.output.writer.getByteCount())
          .isLessThanOrEqualTo(BinarySession.MAX_OUTPUT_BYTES);
      client.writer().append(new OrderQueryEncoder());
      client.writer().writeTo(client.stream());
      gateway.poll(0);
    }
    assertThat(session.getCloseReason()).contains("unread");
  }

  @Test
  void onlyACompleteMessagePostponesTheIdleTimeout() throws IOException {
    log.clock.advance(BinarySession.IDLE_TIMEOUT_NANOS);
    client.writer().append(new HeartbeatEncoder());
    exchange(0);
    log.clock.advance(BinarySession.IDLE_TIMEOUT_NANOS);
    client.stream().write(ByteBuffer.allocate(1));
    exchange(0);
    assertThat(session.getCloseReason()).isNull();

    log.clock.advance(1);
    exchange(0);
    assertThat(session.getCloseReason()).contains("no message");
  }

  private void exchange(int linkMessageCount) throws IOException {
    client.writer().writeTo(client.stream());
    for (int count = 0; count < 8; count++) {
      log.finalStep = log.lastStep;
      sequencer.sendOutput();
      gateway.poll(linkMessageCount);
    }
  }

  private static void mutateSeeds(List<byte[]> seeds, Consumer<byte[]> target) {
    var random = new Random(1);
    for (byte[] seed : seeds) {
      target.accept(seed);
      for (int count = 0; count < 2000; count++) {
        byte[] input = seed.clone();
        input[random.nextInt(input.length)] = (byte) random.nextInt(256);
        target.accept(input);
      }
    }
  }
}
