package dev.novara.simulator;

import static java.util.Objects.requireNonNull;

import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Principal;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP-like connection: a send queue that dies with its process, and a bounded window
 * of frames in flight that outlives it. A host without power sends no FIN; after it boots, it
 * resets the connection when the peer next sends.
 */
final class SimulatedConnection implements Network.Connection {
  private static final long CONNECT_TIMEOUT_NANOS = 50_000_000;
  private static final int MAX_FRAMES_PER_POLL = 16;

  private enum State {
    CONNECTING,
    HANDSHAKING,
    OPEN,
    CLOSED
  }

  private enum SegmentKind {
    HANDSHAKE,
    FRAME,
    FIN,
    RESET
  }

  private record Segment(SegmentKind kind, long arrivalNanos, UnsafeBuffer payload) {}

  private final Environment environment;
  private final SimulatedNetwork network;
  private final NetworkEndpoint endpoint;
  private final Host host;
  private final Host peerHost;
  private final Principal peer;
  private final long startNanos;
  private final ArrayDeque<UnsafeBuffer> sendQueue = new ArrayDeque<>();
  private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
  private State state = State.HANDSHAKING;
  private @Nullable InetSocketAddress address;
  private @Nullable SimulatedConnection remote;
  private int queuedBytes;
  private int inFlightBytes;
  private boolean isKnownToHandler;
  private boolean isRefused;

  SimulatedConnection(
      Environment environment,
      SimulatedNetwork network,
      NetworkEndpoint endpoint,
      Host peerHost,
      Principal peer) {
    this.environment = environment;
    this.network = network;
    this.endpoint = endpoint;
    this.peerHost = peerHost;
    this.peer = peer;
    host = endpoint.getProcess().getHost();
    startNanos = environment.scheduler().getNowNanos();
  }

  @Override
  public Principal getPeer() {
    return peer;
  }

  @Override
  public boolean send(DirectBuffer buffer, int offset, int length) {
    if (length > Network.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame length " + length + " exceeds " + Network.MAX_FRAME_BYTES);
    }
    endpoint.getProcess().reachPreemptionPoint(SimulatedProcess.WRITE_WEIGHT);
    if (state != State.OPEN || queuedBytes >= environment.profile().sendQueueBytes()) {
      return false;
    }
    byte[] payload = new byte[length];
    buffer.getBytes(offset, payload);
    sendQueue.add(new UnsafeBuffer(payload));
    queuedBytes += length;
    return true;
  }

  @Override
  public int getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void close() {
    if (state == State.CLOSED) {
      return;
    }
    if (endpoint.getProcess().isAlive()) {
      flush();
    }
    state = State.CLOSED;
    if (remote != null && host.isPowered()) {
      remote.receive(
          environment.drawChance(0.5) ? SegmentKind.FIN : SegmentKind.RESET, new UnsafeBuffer());
    }
  }

  boolean touchesHost(Host other) {
    return host == other || peerHost == other;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  void startConnecting(InetSocketAddress listenerAddress) {
    address = listenerAddress;
    state = State.CONNECTING;
    isKnownToHandler = true;
  }

  /** Closes this end at once, and drops the frames in flight in both directions. */
  void reset() {
    state = State.CLOSED;
    isRefused = true;
    if (remote != null) {
      remote.inFlight.clear();
      remote.inFlightBytes = 0;
      remote.receive(SegmentKind.RESET, new UnsafeBuffer());
    }
  }

  /** Delivers what has arrived, and returns the count of handler calls. */
  int poll(Network.Handler handler) {
    flush();
    long nowNanos = environment.scheduler().getNowNanos();
    if (state == State.CONNECTING) {
      tryConnect();
    }
    int callCount = 0;
    while (state != State.CLOSED
        && callCount < MAX_FRAMES_PER_POLL
        && !inFlight.isEmpty()
        && inFlight.getFirst().arrivalNanos <= nowNanos
        && !network.isBlocked(peerHost, host)) {
      deliver(inFlight.removeFirst(), handler);
      callCount++;
    }
    if (state != State.OPEN && nowNanos - startNanos > CONNECT_TIMEOUT_NANOS) {
      close();
    }
    return callCount;
  }

  void reportClosed(Network.Handler handler) {
    if (isKnownToHandler) {
      handler.onClosed(this, isRefused);
    }
  }

  /** Moves queued frames into the window. */
  void flush() {
    if (sendQueue.isEmpty() || state != State.OPEN) {
      return;
    }
    SimulatedConnection receiver = requireNonNull(remote);
    if (receiver.isClosed() && inFlight.isEmpty() && isPeerReachable()) {
      receive(SegmentKind.RESET, new UnsafeBuffer());
    }
    while (!sendQueue.isEmpty() && receiver.inFlightBytes < environment.profile().windowBytes()) {
      UnsafeBuffer frame = sendQueue.removeFirst();
      queuedBytes -= frame.capacity();
      receiver.receive(SegmentKind.FRAME, frame);
    }
  }

  private boolean isPeerReachable() {
    return peerHost.isPowered()
        && !network.isBlocked(host, peerHost)
        && !network.isBlocked(peerHost, host);
  }

  private void tryConnect() {
    if (!isPeerReachable()) {
      return;
    }
    state = State.HANDSHAKING;
    NetworkEndpoint listener = network.findListener(requireNonNull(address));
    if (listener == null) {
      receive(SegmentKind.RESET, new UnsafeBuffer());
      return;
    }
    SimulatedConnection accepted = listener.addConnection(host, endpoint.getPrincipal());
    remote = accepted;
    accepted.remote = this;
    accepted.receive(SegmentKind.HANDSHAKE, new UnsafeBuffer());
  }

  private void receive(SegmentKind kind, UnsafeBuffer payload) {
    inFlight.add(new Segment(kind, network.drawArrivalNanos(peerHost, host), payload));
    inFlightBytes += payload.capacity();
  }

  private void deliver(Segment segment, Network.Handler handler) {
    inFlightBytes -= segment.payload.capacity();
    switch (segment.kind) {
      case HANDSHAKE -> {
        if (address == null) {
          requireNonNull(remote).receive(SegmentKind.HANDSHAKE, segment.payload);
        }
        state = State.OPEN;
        isKnownToHandler = true;
        handler.onConnected(this);
      }
      case FRAME -> handler.onFrame(this, segment.payload, 0, segment.payload.capacity());
      case FIN, RESET -> {
        state = State.CLOSED;
        isRefused = segment.kind == SegmentKind.RESET;
      }
    }
  }
}
