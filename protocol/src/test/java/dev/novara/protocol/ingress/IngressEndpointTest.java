package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.IngressMessages.BOUND;
import static dev.novara.protocol.ingress.IngressMessages.LIVE_FIRMS;
import static dev.novara.protocol.ingress.IngressMessages.MAX_OPEN_REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.REQUEST_BYTES;
import static dev.novara.protocol.ingress.IngressMessages.RESPONSES;
import static dev.novara.protocol.ingress.IngressMessages.STATUS;
import static dev.novara.protocol.ingress.IngressMessages.packResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class IngressEndpointTest {
  private static final long TOKEN = 1L << 32 | 7;

  private final ScriptedLinks links = new ScriptedLinks();
  private final IngressEndpoint endpoint = links.endpoint;
  private final ScriptedLinks.Sequencer first = links.new Sequencer();

  @Test
  void bindWithoutALeaderIsRefusedInTheNextPoll() {
    first.sendMessage(STATUS, 0, 0);
    endpoint.bind(0, 1, 0, 0, links);
    assertThat(links.callbacks).isEmpty();

    endpoint.poll(0);

    assertThat(links.callbacks).containsExactly("NO_SEQUENCER");
  }

  @Test
  void notifiesFinalityOnlyWhenItCoversAnOpenResult() {
    IngressSession session = bindSession();
    first.sendMessage(STATUS, 1, 8);
    first.sendMessage(RESPONSES, 1, 0, 0, packResult(10, 1), 0, packResult(12, 1), 0);
    for (long finalStep : new long[] {9, 10, 12, 13}) {
      first.sendMessage(STATUS, 1, finalStep);
    }

    assertThat(links.callbacks).containsExactly("bound 5", "responses 3", "final 10", "final 12");
    assertThat(session.getFinalStep()).isEqualTo(13);
  }

  @Test
  void higherEpochEndsTheSessionsOfASilentPredecessor() {
    bindSession();

    links.new Sequencer().sendMessage(STATUS, 2, 5);
    first.sendMessage(STATUS, 1, 6);

    assertThat(links.callbacks).containsExactly("bound 5", "EPOCH_ENDED");
    assertThat(endpoint.getLeaderEpoch()).isEqualTo(2);
  }

  @Test
  void mergesRequestsUpToTheFrameSize() {
    IngressSession session = bindSession();
    var records = new UnsafeBuffer(new byte[MAX_OPEN_REQUESTS * REQUEST_BYTES]);
    first.messages.clear();

    for (int count : new int[] {1, MAX_OPEN_REQUESTS, MAX_OPEN_REQUESTS}) {
      session.sendRequests(TOKEN, records, 0, count);
    }
    endpoint.flush();

    assertThat(first.messages)
        .containsExactly(
            List.of(REQUESTS, 1025 * REQUEST_BYTES), List.of(REQUESTS, 1024 * REQUEST_BYTES));
  }

  @Test
  void reportsAFirmForATenthOfItsTimeoutAndClosesASilentLink() {
    bindSession();
    int intervalNanos = ScriptedLinks.TIMING.getReportIntervalNanos();
    endpoint.markLive(64, 25L * intervalNanos);
    first.messages.clear();

    for (int count = 0; count < 4; count++) {
      links.clock.advance(intervalNanos);
      endpoint.poll(0);
    }
    List<Integer> twoWords = List.of(LIVE_FIRMS, 16);
    assertThat(first.messages)
        .containsExactly(twoWords, twoWords, twoWords, List.of(LIVE_FIRMS, 0));

    // A pause of the gateway itself is no silence of the sequencer.
    links.clock.advance(10 * ScriptedLinks.TIMING.getLinkTimeoutNanos());
    endpoint.poll(0);
    assertThat(first.isClosed).isFalse();
    while (!first.isClosed) {
      links.clock.advance(intervalNanos);
      endpoint.poll(0);
    }
    assertThat(links.callbacks).endsWith("LINK_LOST");
  }

  @Test
  void changedFramesEndASessionOnce() {
    var random = new SplittableRandom(1);
    byte[] seed = IngressLinkFuzzer.createSeeds().getFirst();
    for (int run = 0; run < 5000; run++) {
      byte[] frame =
          Arrays.copyOf(seed, random.nextBoolean() ? seed.length : 1 + random.nextInt(seed.length));
      for (int count = random.nextInt(3); count > 0; count--) {
        frame[random.nextInt(frame.length)] =
            (byte) random.nextInt(random.nextBoolean() ? 32 : 256);
      }
      IngressLinkFuzzer.fuzzerTestOneInput(frame);
    }
  }

  private IngressSession bindSession() {
    first.sendMessage(STATUS, 1, 0);
    IngressSession session = endpoint.bind(0, 1, TOKEN, 0, links);
    first.sendMessage(BOUND, 1, TOKEN, 5);
    return session;
  }
}
