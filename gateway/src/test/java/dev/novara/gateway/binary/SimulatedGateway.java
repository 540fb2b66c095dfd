package dev.novara.gateway.binary;

import dev.novara.client.feed.FeedClient;
import dev.novara.client.remote.GatewayConnection;
import dev.novara.client.remote.MessageReader;
import dev.novara.client.remote.MessageWriter;
import dev.novara.gateway.log.LogFollower;
import dev.novara.gateway.log.Replay;
import dev.novara.gateway.log.ReplicaLagMonitor;
import dev.novara.protocol.Limits;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.InputAge;
import dev.novara.protocol.net.Network;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/** The production sessions and log follower of one gateway, on the models and a manual clock. */
final class SimulatedGateway implements Venue {
  static final long FINALITY_BOUND_NANOS = 10_000_000;

  final List<BinarySession> sessions = new ArrayList<>();
  final List<Pipe> pipes = new ArrayList<>();
  final Queue<Runnable> up = new ArrayDeque<>();
  final Queue<Runnable> down = new ArrayDeque<>();
  boolean hasSequencer = true;
  int liveMarkCount;

  /** It is applied to the network of the live feed, and then to that of each pass. */
  UnaryOperator<Network> networkWrapper = UnaryOperator.identity();

  private final ModelLog log;
  private final ModelSequencer sequencer;
  private final LogFollower follower;
  private final List<BinarySession> scheduledSessions = new ArrayList<>();
  private final List<BinarySession> noticeSessions = new ArrayList<>();
  private final UnsafeBuffer requestRecords =
      new UnsafeBuffer(new byte[IngressMessages.MAX_OPEN_REQUESTS * IngressMessages.REQUEST_BYTES]);

  SimulatedGateway(ModelLog log, ModelSequencer sequencer) {
    this.log = log;
    this.sequencer = sequencer;
    var addresses =
        Collections.nCopies(Limits.REPLICA_COUNT, InetSocketAddress.createUnresolved("replica", 1));
    follower =
        new LogFollower(
            listener ->
                new FeedClient(
                    networkWrapper.apply(log.createNetwork()),
                    log.clock,
                    addresses,
                    0,
                    FeedClient.DEFAULT_TIMEOUT_NANOS,
                    listener),
            (_, _) -> CompletableFuture.completedFuture(log.firstOrderStep),
            () -> !sessions.isEmpty(),
            new ReplicaLagMonitor(List::of, 0, log.clock),
            log.clock);
  }

  GatewayConnection connect(IntUnaryOperator readLimiter) {
    var pipe = new Pipe(readLimiter);
    pipes.add(pipe);
    sessions.add(
        new BinarySession(
            ModelLog.FIRM,
            pipe,
            new MessageReader(),
            this,
            requestRecords,
            FINALITY_BOUND_NANOS,
            log.clock.nanoTime()));
    return new GatewayConnection(
        pipe.createPeer(), new MessageReader(), new MessageWriter(), 1, FINALITY_BOUND_NANOS);
  }

  /** Runs one duty cycle, with at most {@code messageCount} messages of each link direction. */
  void poll(int messageCount) {
    long nowNanos = log.clock.nanoTime();
    for (BinarySession session : sessions) {
      session.receiveMessages(nowNanos);
      session.checkIdleTimeout(nowNanos);
      if (session.isWriteBlocked()) {
        session.onWritable();
      }
    }
    for (Queue<Runnable> queue : List.of(up, down)) {
      for (int count = 0; count < messageCount && !queue.isEmpty(); count++) {
        queue.remove().run();
      }
    }
    follower.doWork();
    noticeSessions.forEach(BinarySession::sendNotice);
    noticeSessions.clear();
    scheduledSessions.removeIf(session -> !session.poll(nowNanos));
    sessions.removeIf(session -> session.getCloseReason() != null);
  }

  void kill() {
    pipes.forEach(Pipe::close);
  }

  @Override
  public boolean hasSequencer() {
    return hasSequencer;
  }

  @Override
  public IngressSession bind(
      int firm,
      long clientId,
      long challenge,
      long timeoutNanos,
      IngressSession.Listener listener) {
    return sequencer.bind(challenge, listener, up, down);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    liveMarkCount++;
  }

  @Override
  public void startReplay(Replay replay) {
    follower.startReplay(replay);
  }

  @Override
  public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
    return CompletableFuture.completedFuture(new OpenOrders(minStep, 0, false, List.of()));
  }

  @Override
  public void schedulePoll(BinarySession session) {
    scheduledSessions.add(session);
  }

  @Override
  public void scheduleNotice(BinarySession session) {
    noticeSessions.add(session);
  }
}
