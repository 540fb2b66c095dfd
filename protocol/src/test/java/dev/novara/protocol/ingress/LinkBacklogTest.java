package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.IngressMessages.MAX_OPEN_REQUESTS;
import static dev.novara.protocol.ingress.IngressMessages.REQUEST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ExpectedToFail;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LinkBacklogTest {
  private static final long TOKEN = 1L << 32 | 7;
  private static final int FLOODING_FIRM_COUNT = 284;

  /** An ingress thread reads this many requests in 50 ms, at 2M a second. */
  private static final int MAX_REQUESTS_AHEAD = 100_000;

  private final ScriptedLinks links = new ScriptedLinks();
  private final ScriptedLinks.Sequencer sequencer = links.new Sequencer();
  private final UnsafeBuffer records =
      new UnsafeBuffer(new byte[MAX_OPEN_REQUESTS * REQUEST_BYTES]);

  /** The sequencer answers none of the requests. */
  @Test
  @ExpectedToFail(
      value = "only each firm's window limits the requests in a link",
      failure = "requests ahead of the quiet firm's")
  void aQuietFirmsRequestDoesNotWaitForTheWindowsOfAllOthers() {
    sequencer.sendMessage(IngressMessages.STATUS, 1, 0);
    for (int firm = 0; firm < FLOODING_FIRM_COUNT; firm++) {
      sendRequests(firm, MAX_OPEN_REQUESTS);
    }

    sendRequests(FLOODING_FIRM_COUNT, 1);

    List<Integer> requestCounts =
        sequencer.messages.stream()
            .filter(message -> message.getFirst() == IngressMessages.REQUESTS)
            .map(message -> message.getLast() / REQUEST_BYTES)
            .toList();
    assertThat(requestCounts).contains(1);
    assertThat(requestCounts.stream().takeWhile(count -> count > 1).mapToInt(count -> count).sum())
        .as("requests ahead of the quiet firm's")
        .isLessThan(MAX_REQUESTS_AHEAD);
  }

  private void sendRequests(int firm, int count) {
    IngressSession session = links.endpoint.bind(firm, 1, TOKEN, 0, links);
    sequencer.sendMessage(IngressMessages.BOUND, firm + 1, TOKEN, 5);
    session.sendRequests(TOKEN, records, 0, count);
    links.endpoint.flush();
  }
}
