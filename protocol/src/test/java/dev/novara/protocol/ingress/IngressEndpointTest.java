package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.IngressMessages.BIND_WRITER;
import static dev.novara.protocol.ingress.IngressMessages.BOUND;
import static dev.novara.protocol.ingress.IngressMessages.END_RESERVATION;
import static dev.novara.protocol.ingress.IngressMessages.LIVE_FIRMS;
import static dev.novara.protocol.ingress.IngressMessages.MAX_OPEN_REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.POLLS;
import static dev.novara.protocol.ingress.IngressMessages.RELEASE;
import static dev.novara.protocol.ingress.IngressMessages.REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.REQUEST_BYTES;
import static dev.novara.protocol.ingress.IngressMessages.RESERVE;
import static dev.novara.protocol.ingress.IngressMessages.RESPONSES;
import static dev.novara.protocol.ingress.IngressMessages.STATUS;
import static dev.novara.protocol.ingress.IngressMessages.packResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ProtocolVersions;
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
    var old = links.new Sequencer(ProtocolVersions.FIRST);
    bindSession();
    int intervalNanos = ScriptedLinks.TIMING.getReportIntervalNanos();
    endpoint.markLive(64, 25L * intervalNanos, InputAge.UNKNOWN);
    first.messages.clear();

    for (int count = 0; count < 4; count++) {
      links.clock.advance(intervalNanos);
      endpoint.poll(0);
    }
    List<Integer> twoWords = List.of(LIVE_FIRMS, 16);
    List<Integer> empty = List.of(LIVE_FIRMS, 0);
    List<Integer> poll = List.of(POLLS, 8);
    assertThat(old.messages).containsExactly(twoWords, twoWords, twoWords, empty);
    assertThat(first.messages).containsExactly(poll, empty, poll, empty, poll, empty, empty);

    // A pause of the gateway itself is no silence of the sequencer.
    links.clock.advance(10 * ScriptedLinks.TIMING.getLinkTimeoutNanos());
    endpoint.poll(0);
    assertThat(first.isClosed).isFalse();
    while (!first.isClosed) {
      links.clock.advance(intervalNanos);
      endpoint.poll(0);
    }
    assertThat(links.callbacks).containsExactly("bound 5", "NO_SEQUENCER");
  }

  @Test
  void sequencerThatWasSilentGetsBindsAgainAfterItsNextStatus() {
    bindSession();
    while (endpoint.getLeaderEpoch() != 0) {
      links.clock.advance(ScriptedLinks.TIMING.getReportIntervalNanos());
      endpoint.poll(0);
    }

    first.sendMessage(STATUS, 1, 5);

    assertThat(endpoint.getLeaderEpoch()).isOne();
    first.close();
    endpoint.bind(0, 1, TOKEN, 0, links);
    endpoint.poll(0);
    assertThat(links.callbacks).containsExactly("bound 5", "NO_SEQUENCER", "LINK_LOST");
  }

  @Test
  void sendsASequencerOfVersion1NoModeAndNoReservation() {
    var old = links.new Sequencer(ProtocolVersions.FIRST);
    old.sendMessage(STATUS, 1, 0);

    IngressSession session = endpoint.bindWriter(0, 1, TOKEN, 0, BindMode.TAKE_OVER, links);
    old.sendMessage(BOUND, 1, TOKEN, 5);
    session.close();
    endpoint.flush();

    assertThat(old.messages).containsExactly(List.of(BIND_WRITER, 24), List.of(RELEASE, 0));
    assertThat(first.messages).containsExactly(List.of(RESERVE, 24), List.of(END_RESERVATION, 0));
  }

  @Test
  void reportsALimitedCountOfTimeoutsForOneFirm() {
    endpoint.poll(0);
    for (long timeoutNanos = 1; timeoutNanos <= 1000; timeoutNanos++) {
      endpoint.markLive(0, timeoutNanos, InputAge.UNKNOWN);
    }

    links.clock.advance(ScriptedLinks.TIMING.getReportIntervalNanos());
    endpoint.poll(0);

    assertThat(first.messages).hasSize(LivenessTracker.MAX_TIMEOUTS_PER_FIRM + 1);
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
    endpoint.flush();
    return session;
  }
}
