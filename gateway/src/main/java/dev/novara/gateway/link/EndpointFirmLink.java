package dev.novara.gateway.link;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressEndpoint;
import dev.novara.protocol.ingress.InputAge;

/** A link on the thread of its endpoint, which its owner polls. */
public final class EndpointFirmLink implements FirmLink {
  private final IngressEndpoint endpoint;

  public EndpointFirmLink(IngressEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  @Override
  public int poll() {
    return 0;
  }

  @Override
  public boolean hasSequencer(int firm) {
    return endpoint.getLeaderEpoch() != 0;
  }

  @Override
  public FirmBinding bind(
      int firm, long clientId, long timeoutNanos, BindMode mode, FirmBinding.Listener listener) {
    return new SessionBinding(
        (token, sessionListener) ->
            endpoint.bindWriter(firm, clientId, token, timeoutNanos, mode, sessionListener),
        listener);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    endpoint.markLive(firm, timeoutNanos, inputAge);
  }
}
