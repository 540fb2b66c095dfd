package dev.novara.gateway.link;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.InputAge;
import dev.novara.protocol.ingress.UnbindCause;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A link for a thread other than those of the shards. Several can share the ports. The windows of
 * its bindings bound its queues.
 */
public final class RelayFirmLink implements FirmLink {
  private final ShardRouter router;
  private final List<ShardPort> ports;
  private final TaskQueue callbacks;

  /** The relays whose sessions may hold a firm. Only the shards' threads change it. */
  private final Set<Relay> openRelays = ConcurrentHashMap.newKeySet();

  /** Any thread can call {@code wakeUp}, when {@link #poll} has work. */
  public RelayFirmLink(ShardRouter router, List<ShardPort> ports, Runnable wakeUp) {
    this.router = router;
    this.ports = List.copyOf(ports);
    callbacks = new TaskQueue(wakeUp);
  }

  @Override
  public int poll() {
    return callbacks.runTasks();
  }

  @Override
  public boolean hasSequencer(int firm) {
    return getPort(firm).hasSequencer();
  }

  @Override
  public FirmBinding bind(
      int firm, long clientId, long timeoutNanos, BindMode mode, FirmBinding.Listener listener) {
    ShardPort port = getPort(firm);
    return new SessionBinding(
        (token, sessionListener) -> {
          var relay = new Relay(port.tasks, sessionListener);
          port.tasks.addTask(
              () -> {
                relay.session =
                    port.endpoint.bindWriter(firm, clientId, token, timeoutNanos, mode, relay);
                openRelays.add(relay);
              });
          return relay;
        },
        listener);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    ShardPort port = getPort(firm);
    port.tasks.addTask(() -> port.endpoint.markLive(firm, timeoutNanos, inputAge));
  }

  /**
   * Lets other gateways bind this link's firms, without the link's thread. That thread sees a lost
   * link in its next poll. Any thread may call it.
   */
  public void releaseBindings() {
    for (Relay relay : openRelays) {
      relay.tasks.addTask(relay::releaseFirm);
    }
  }

  private ShardPort getPort(int firm) {
    return ports.get(router.findShard(firm));
  }

  /** Is the session on the link's thread, and its listener on the shard's. */
  private final class Relay implements IngressSession, IngressSession.Listener {
    private final TaskQueue tasks;
    private final IngressSession.Listener listener;

    // They belong to the shard's thread.
    private @Nullable IngressSession session;
    private boolean wasBound;
    private boolean isUnbound;

    /** Belongs to the link's thread. */
    private boolean isClosed;

    Relay(TaskQueue tasks, IngressSession.Listener listener) {
      this.tasks = tasks;
      this.listener = listener;
    }

    /** A {@link SessionBinding} never reuses a buffer, so none is copied. */
    @Override
    public void sendRequests(long token, DirectBuffer buffer, int offset, int count) {
      tasks.addTask(() -> requireNonNull(session).sendRequests(token, buffer, offset, count));
    }

    @Override
    public void sendTimedRequest(long token, DirectBuffer buffer, int offset, long deadlineNanos) {
      tasks.addTask(
          () -> requireNonNull(session).sendTimedRequest(token, buffer, offset, deadlineNanos));
    }

    @Override
    public void sendRecord(long token, DirectBuffer buffer, int offset, int length) {
      tasks.addTask(() -> requireNonNull(session).sendRecord(token, buffer, offset, length));
    }

    @Override
    public long getFinalStep() {
      return 0;
    }

    @Override
    public void release() {
      isClosed = true;
      tasks.addTask(() -> requireNonNull(session).release());
    }

    @Override
    public void close() {
      isClosed = true;
      tasks.addTask(this::closeSession);
    }

    @Override
    public void onBound(long token, long fenceStep) {
      wasBound = true;
      addCallback(() -> listener.onBound(token, fenceStep));
    }

    @Override
    public void onUnbound(UnbindCause cause, long challenge) {
      isUnbound = true;
      // A session that was bound reserves its firm until it is closed.
      if (!wasBound) {
        openRelays.remove(this);
      }
      addCallback(() -> listener.onUnbound(cause, challenge));
    }

    @Override
    public void onResponses(DirectBuffer buffer, int offset, int count) {
      byte[] copy = new byte[count * IngressMessages.RESPONSE_BYTES];
      buffer.getBytes(offset, copy);
      addCallback(() -> listener.onResponses(new UnsafeBuffer(copy), 0, count));
    }

    @Override
    public void onRecordCredit(int byteCount) {
      addCallback(() -> listener.onRecordCredit(byteCount));
    }

    @Override
    public void onEvents(DirectBuffer buffer, int offset, int count) {}

    @Override
    public void onFinality(long finalStep) {}

    private void closeSession() {
      openRelays.remove(this);
      requireNonNull(session).close();
    }

    private void releaseFirm() {
      closeSession();
      if (!isUnbound) {
        onUnbound(UnbindCause.LINK_LOST, 0);
      }
    }

    private void addCallback(Runnable callback) {
      callbacks.addTask(
          () -> {
            if (!isClosed) {
              callback.run();
            }
          });
    }
  }
}
