package dev.novara.protocol.net;

import java.net.InetSocketAddress;

/** Forwards every call to another network. A subclass overrides the calls that it changes. */
public abstract class ForwardingNetwork implements Network {
  private final Network delegate;

  protected ForwardingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public void listen(InetSocketAddress address) {
    delegate.listen(address);
  }

  @Override
  public Connection connect(InetSocketAddress address, Principal expectedPeer) {
    return delegate.connect(address, expectedPeer);
  }

  @Override
  public int poll(Handler handler, long timeoutNanos) {
    return delegate.poll(handler, timeoutNanos);
  }

  @Override
  public MemberState getMemberState() {
    return delegate.getMemberState();
  }

  @Override
  public boolean isExchangingMembers() {
    return delegate.isExchangingMembers();
  }

  @Override
  public void wakeUp() {
    delegate.wakeUp();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
