package dev.novara.gateway.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressShards;
import dev.novara.protocol.ingress.ScriptedLinks;
import dev.novara.protocol.ingress.UnbindCause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RelayFirmLinkTest implements FirmBinding.Listener {
  private static final long SESSION_ID = 1;

  private final ScriptedLinks links = new ScriptedLinks();
  private final ShardPort port = new ShardPort(links.endpoint, () -> {});
  private final RelayFirmLink link =
      new RelayFirmLink(new ShardRouter(new IngressShards(1, 1, 1)), List.of(port), () -> {});
  private final List<String> callbacks = new ArrayList<>();

  /** An unbound session still reserves its firm. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theShardReleasesTheFirmsOfAThreadThatDoesNotPoll(boolean isUnbound) {
    ScriptedLinks.Sequencer sequencer = links.new Sequencer();
    sequencer.sendMessage(IngressMessages.STATUS, 1, 0);
    link.bind(1, 7, 0, BindMode.TAKE_OVER, this);
    port.poll();
    sequencer.sendMessage(IngressMessages.BOUND, SESSION_ID, 1L << Integer.SIZE, 5);
    if (isUnbound) {
      sequencer.sendMessage(
          IngressMessages.UNBOUND, SESSION_ID, UnbindCause.EPOCH_ENDED.getCode(), 0);
    }
    links.endpoint.poll(0);
    sequencer.messages.clear();

    link.releaseBindings();
    port.poll();
    links.endpoint.poll(0);

    assertThat(sequencer.messages.stream().map(List::getFirst))
        .isEqualTo(
            isUnbound
                ? List.of(IngressMessages.END_RESERVATION)
                : List.of(IngressMessages.RELEASE, IngressMessages.END_RESERVATION));
    link.poll();
    assertThat(callbacks).containsExactly("bound", isUnbound ? "EPOCH_ENDED" : "LINK_LOST");
  }

  @Override
  public void onBound(int epoch, long fenceStep) {
    callbacks.add("bound");
  }

  @Override
  public void onUnbound(UnbindCause cause) {
    callbacks.add(cause.name());
  }

  @Override
  public void onResponse(long id, int resultCode, long step, long detail) {}
}
