package dev.novara.client.trading;

import dev.novara.protocol.net.ForwardingNetwork;
import dev.novara.protocol.net.Network;

/** Runs an action at least once a millisecond while a blocking query waits for the network. */
public final class HeartbeatNetwork extends ForwardingNetwork {
  public static final long INTERVAL_NANOS = 1_000_000;

  private final Runnable heartbeatAction;

  public HeartbeatNetwork(Network delegate, Runnable heartbeatAction) {
    super(delegate);
    this.heartbeatAction = heartbeatAction;
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    heartbeatAction.run();
    return super.poll(handler, Math.min(timeoutNanos, INTERVAL_NANOS));
  }
}
