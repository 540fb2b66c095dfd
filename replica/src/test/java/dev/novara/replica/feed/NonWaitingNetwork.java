package dev.novara.replica.feed;

import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;

/** Runs {@code onPoll} where {@code delegate} would wait, so that one thread can run both ends. */
final class NonWaitingNetwork extends ForwardingNetwork {
  private final Runnable onPoll;

  NonWaitingNetwork(Network delegate, Runnable onPoll) {
    super(delegate);
    this.onPoll = onPoll;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    onPoll.run();
    return super.poll(handler, 0);
  }
}
