package dev.novara.gateway.binary;

import static java.util.Objects.requireNonNull;

import dev.novara.gateway.binary.BinaryAcceptor.Login;
import dev.novara.gateway.link.ShardPort;
import dev.novara.gateway.link.ShardRouter;
import dev.novara.gateway.link.TaskQueue;
import dev.novara.gateway.log.LogFollower;
import dev.novara.gateway.log.Replay;
import dev.novara.gateway.log.ReplicaQueries;
import dev.novara.platform.file.SocketInputAge;
import dev.novara.protocol.feed.OpenOrders;
import dev.novara.protocol.ingress.IngressEndpoint;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressSession;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.InputAge;
import dev.novara.protocol.net.TcpNetwork;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * Serves the connections of one shard's firms, and that shard's links to the sequencers, in one
 * selector. A request therefore crosses no thread in the gateway.
 */
final class ShardAgent implements Agent, Venue {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BLOCKING_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The wait while another thread prepares a replay or a query's result. */
  private static final long SHORT_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /**
   * The thread reads, and writes, sockets for this long before it serves the link again. A pass
   * over all of them takes milliseconds, and would reach the sequencer as one burst.
   */
  private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private final int shard;
  private final ShardRouter router;
  private final TcpNetwork network;
  private final IngressEndpoint endpoint;
  private final ShardPort port;
  private final LogFollower follower;
  private final ReplicaQueries queries;
  private final long finalityBoundNanos;
  private final long maxNoticeDelayNanos;
  private final long spinNanos;
  private final AtomicCounter boundSessionCount;
  private final AtomicCounter cycleCount;
  private final GatewayHealth health;
  private final Queue<Login> newLogins = new ConcurrentLinkedQueue<>();
  private final TaskQueue tasks;
  private final IdentityHashMap<BinarySession, Member> members = new IdentityHashMap<>();
  private final TwoClassQueue<Member> readableMembers = new TwoClassQueue<>();
  private final TwoClassQueue<BinarySession> scheduledSessions = new TwoClassQueue<>();
  private final Queue<BinarySession> noticeSessions = new ArrayDeque<>();
  private final UnsafeBuffer requestRecords =
      new UnsafeBuffer(new byte[IngressMessages.MAX_OPEN_REQUESTS * IngressMessages.REQUEST_BYTES]);
  private boolean hasPendingWrites;
  private boolean hasMisroutedMember;
  private int reportedBoundCount;
  private long checkNanos = System.nanoTime();
  private long lastRequestNanos = checkNanos;
  private long cycleNanos = checkNanos;

  /** {@code spinNanos} is how long the thread keeps polling after a client's message. */
  ShardAgent(
      int shard,
      ShardRouter router,
      TcpNetwork network,
      IngressTiming timing,
      BigDecimal tickSize,
      LogFollower follower,
      ReplicaQueries queries,
      long spinNanos,
      AtomicCounter boundSessionCount,
      AtomicCounter cycleCount,
      GatewayHealth health) {
    this.health = health;
    this.cycleCount = cycleCount;
    this.shard = shard;
    this.router = router;
    this.network = network;
    this.follower = follower;
    this.queries = queries;
    this.spinNanos = spinNanos;
    this.boundSessionCount = boundSessionCount;
    finalityBoundNanos = timing.finalityBoundNanos();
    maxNoticeDelayNanos = finalityBoundNanos / 10;
    endpoint = new IngressEndpoint(network, SystemNanoClock.INSTANCE, timing);
    endpoint.setTickSize(tickSize);
    endpoint.setFaultBits(health.readFaultBits());
    tasks = new TaskQueue(network::wakeUp);
    port = new ShardPort(endpoint, network::wakeUp);
  }

  ShardPort getPort() {
    return port;
  }

  /** Takes over a connection from another thread. */
  void addLogin(Login login) {
    newLogins.add(login);
    network.wakeUp();
  }

  @Override
  public String roleName() {
    return "binary-" + shard;
  }

  @Override
  public int doWork() {
    cycleCount.increment();
    int workCount = endpoint.poll(chooseWaitNanos()) + port.poll() + tasks.runTasks();
    long nowNanos = System.nanoTime();
    cycleNanos = nowNanos;
    for (Login login = newLogins.poll(); login != null; login = newLogins.poll()) {
      openSession(login, nowNanos);
    }
    if (nowNanos - checkNanos > CHECK_INTERVAL_NANOS) {
      checkNanos = nowNanos;
      checkSessions(nowNanos);
      endpoint.setFaultBits(health.readFaultBits());
    }
    scheduleNotices(workCount == 0 && !hasPendingWrites, nowNanos);
    // What a read has queued for the link leaves in the next poll, so the writes come first.
    readSessions(pollScheduledSessions(nowNanos));
    return workCount;
  }

  @Override
  public void onClose() {
    members.keySet().forEach(BinarySession::logOutForStop);
    endpoint.poll(0);
    network.close();
  }

  @Override
  public boolean hasSequencer() {
    return endpoint.getLeaderEpoch() != 0;
  }

  @Override
  public IngressSession bind(
      int firm,
      long clientId,
      long challenge,
      long timeoutNanos,
      IngressSession.Listener listener) {
    return endpoint.bind(firm, clientId, challenge, timeoutNanos, listener);
  }

  @Override
  public void markLive(int firm, long timeoutNanos, InputAge inputAge) {
    endpoint.markLive(firm, timeoutNanos, inputAge);
  }

  @Override
  public void startReplay(Replay replay) {
    follower.startReplay(replay);
  }

  @Override
  public CompletableFuture<OpenOrders> findOpenOrders(int firm, long afterOrderId, long minStep) {
    return queries.findOpenOrders(firm, afterOrderId, minStep);
  }

  @Override
  public void schedulePoll(BinarySession session) {
    scheduledSessions.add(session, session.isQuiet());
    hasPendingWrites = true;
  }

  @Override
  public void scheduleNotice(BinarySession session) {
    session.noticeNanos = System.nanoTime();
    noticeSessions.add(session);
  }

  private void openSession(Login login, long nowNanos) {
    BinarySession session =
        login.movingSession != null
            ? login.movingSession
            : new BinarySession(
                login.firm,
                login.stream,
                login.reader,
                this,
                requestRecords,
                finalityBoundNanos,
                nowNanos);
    login.movingSession = null;
    session.enterThread(this, requestRecords);
    try {
      members.put(session, new Member(session, login));
      // The acceptor may have read more than the Logon.
      session.receiveMessages(nowNanos);
    } catch (IOException _) {
      session.logOut(false, "the connection closed");
      login.close("the connection closed");
    }
  }

  private void checkSessions(long nowNanos) {
    if (hasSequencer()) {
      router.setLeaderLaneMask(endpoint.getLeaderLaneMask());
    }
    int boundCount = 0;
    hasMisroutedMember = false;
    List<Member> movingMembers = new ArrayList<>();
    for (Member member : members.values()) {
      if (member.login.isRevoked) {
        member.session.logOut(true, "the password was revoked");
      }
      member.session.checkIdleTimeout(nowNanos);
      boundCount += member.session.isBound() ? 1 : 0;
      hasMisroutedMember |= router.findShard(member.login.firm) != shard;
      if (isMoveDue(member)) {
        movingMembers.add(member);
      }
    }
    movingMembers.forEach(this::moveMember);
    // All shards add to this counter.
    boundSessionCount.getAndAdd(boundCount - reportedBoundCount);
    reportedBoundCount = boundCount;
  }

  private boolean isMoveDue(Member member) {
    return !member.isQueued
        && member.session.canMove()
        && router.findShard(member.login.firm) != shard;
  }

  /** A new connection would interrupt the client's polls, and end its reservation. */
  private void moveMember(Member member) {
    members.remove(member.session);
    member.key.cancel();
    member.session.leaveThread(tasks::addTask);
    member.login.moveSession(member.session);
  }

  private long chooseWaitNanos() {
    if (hasPendingWrites
        || !readableMembers.isEmpty()
        || !noticeSessions.isEmpty()
        || System.nanoTime() - lastRequestNanos < spinNanos) {
      return 0;
    }
    return scheduledSessions.isEmpty() ? BLOCKING_WAIT_NANOS : SHORT_WAIT_NANOS;
  }

  /** A notice of its own costs as much as a response, so it waits for an idle cycle or its time. */
  private void scheduleNotices(boolean isIdle, long nowNanos) {
    boolean hasTime = isIdle;
    while (!noticeSessions.isEmpty()
        && (hasTime || nowNanos - noticeSessions.element().noticeNanos > maxNoticeDelayNanos)) {
      hasTime &= !noticeSessions.remove().sendNotice();
    }
  }

  private void readSessions(long startNanos) {
    long nowNanos = startNanos;
    while (!readableMembers.isEmpty() && nowNanos - startNanos < SLICE_NANOS) {
      Member member = readableMembers.remove();
      member.isQueued = false;
      if (member.session.receiveMessages(nowNanos) > 0 && member.session.hasUnansweredRequests()) {
        lastRequestNanos = nowNanos;
      }
      nowNanos = System.nanoTime();
    }
  }

  /** Returns the time at its end. */
  private long pollScheduledSessions(long startNanos) {
    long nowNanos = startNanos;
    int count = scheduledSessions.size();
    for (; count > 0 && nowNanos - startNanos < SLICE_NANOS; count--) {
      BinarySession session = scheduledSessions.remove();
      if (session.poll(nowNanos)) {
        scheduledSessions.add(session, false);
      }
      String closeReason = session.getCloseReason();
      if (closeReason != null) {
        Member member = members.remove(session);
        if (member != null) {
          member.login.close(closeReason);
        }
      } else if (session.isWriteBlocked()) {
        requireNonNull(members.get(session))
            .key
            .interestOps(SelectionKey.OP_READ | SelectionKey.OP_WRITE);
      } else if (hasMisroutedMember) {
        // A client that sends queries back to back can move only just after an answer.
        Member member = requireNonNull(members.get(session));
        if (isMoveDue(member)) {
          moveMember(member);
        }
      }
      nowNanos = System.nanoTime();
    }
    hasPendingWrites = count > 0;
    return nowNanos;
  }

  private final class Member implements TcpNetwork.KeyHandler {
    final BinarySession session;
    final Login login;
    final SelectionKey key;
    boolean isQueued;

    Member(BinarySession session, Login login) throws IOException {
      this.session = session;
      this.login = login;
      key = login.stream.register(network.getSelector(), this);
      session.inputAge = new SocketInputAge((SocketChannel) key.channel());
    }

    @Override
    public int onReady(SelectionKey readyKey) {
      if (readyKey.isWritable()) {
        readyKey.interestOps(SelectionKey.OP_READ);
        session.onWritable();
      }
      if (isQueued) {
        session.recordUnreadInput(cycleNanos);
      } else if (readyKey.isReadable()) {
        isQueued = true;
        readableMembers.add(this, session.isQuiet());
      }
      return 1;
    }
  }
}
