package dev.novara.protocol.ingress;

import static dev.novara.protocol.ingress.ScriptedLinks.encodeMessage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Sends one frame to an endpoint with one session. No callback may follow the session's end. */
public final class IngressLinkFuzzer {
  private IngressLinkFuzzer() {}

  public static List<byte[]> createSeeds() {
    return List.of(
        ByteBuffer.allocate(192)
            .put(encodeMessage(IngressMessages.BOUND, 1, 1L << 32, 5))
            .put(encodeMessage(IngressMessages.RESPONSES, 1, IngressMessages.packResult(6, 1), 0))
            .put(encodeMessage(IngressMessages.EVENTS, 1, 0, 6, 1, 1))
            .put(encodeMessage(IngressMessages.STATUS, 1, 6))
            .put(encodeMessage(IngressMessages.UNBOUND, 1, 3, 0))
            .put(encodeMessage(IngressMessages.STATUS, 2, 7))
            .array());
  }

  public static void fuzzerTestOneInput(byte[] frame) {
    var links = new ScriptedLinks();
    ScriptedLinks.Sequencer sequencer = links.new Sequencer();
    sequencer.sendMessage(IngressMessages.STATUS, 1, 0);
    links.endpoint.bind(0, 1, 0, 0, links);
    sequencer.sendFrame(frame);
    sequencer.close();
    links.endpoint.poll(0);
    List<String> causes = Arrays.stream(UnbindCause.values()).map(UnbindCause::name).toList();
    if (links.callbacks.stream().filter(causes::contains).count() != 1
        || !causes.contains(links.callbacks.getLast())) {
      throw new AssertionError("expected one end, as the last callback: " + links.callbacks);
    }
  }
}
