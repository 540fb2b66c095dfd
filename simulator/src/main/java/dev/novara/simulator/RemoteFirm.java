package dev.novara.simulator;

import static dev.novara.simulator.Profile.MILLISECOND;
import static java.util.Objects.requireNonNull;

import dev.novara.protocol.OrderFlags;
import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.IngressMessages;
import dev.novara.protocol.ingress.IngressTiming;
import dev.novara.protocol.ingress.UnbindCause;
import dev.novara.simulator.FinalLog.Input;
import dev.novara.simulator.FinalLog.Result;
import dev.novara.simulator.GatewayService.Bind;
import dev.novara.simulator.GatewayService.Bound;
import dev.novara.simulator.GatewayService.Close;
import dev.novara.simulator.GatewayService.Connection;
import dev.novara.simulator.GatewayService.Fill;
import dev.novara.simulator.GatewayService.Finality;
import dev.novara.simulator.GatewayService.Heartbeat;
import dev.novara.simulator.GatewayService.Notice;
import dev.novara.simulator.GatewayService.Request;
import dev.novara.simulator.GatewayService.Response;
import dev.novara.simulator.GatewayService.Unbound;
import dev.novara.simulator.Violation.Kind;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A firm's program on its own machine. It binds through either gateway, and moves to the other when
 * an answer is overdue. It reads its replay from the simulator's final log.
 */
final class RemoteFirm {
  static final long OVERDUE_NANOS = 8 * MILLISECOND;
  private static final long POLL_NANOS = 300_000;
  private static final int MID_PRICE = 100;

  private final int firm;
  private final Environment environment;
  private final List<GatewayService> gateways;
  private final RemoteHistory history;
  private final long baseTimeoutNanos;
  private final int maxBurstSize;
  private @Nullable RecordHistory records;
  private @Nullable Connection connection;
  private int gatewayIndex;
  private int clientId = 1;
  private boolean isPolling = true;
  private boolean isOffering = true;

  /** Is 0 until the session is bound and its replay is read. */
  private long token;

  private long noticeNanos;
  private long commandNanos;
  private long lastOrderId;

  /** A {@code baseTimeoutNanos} of 0 asks for no cancel on disconnect. */
  RemoteFirm(int firm, Cluster cluster, List<GatewayService> gateways, long baseTimeoutNanos) {
    this.firm = firm;
    this.gateways = gateways;
    this.baseTimeoutNanos = baseTimeoutNanos;
    environment = cluster.environment;
    history = new RemoteHistory(firm, cluster.finalLog);
    lastOrderId = history.getLastInheritedId();
    gatewayIndex = environment.random().nextInt(gateways.size());
    maxBurstSize = 1 + environment.random().nextInt(12);
    environment.scheduler().scheduleAction(POLL_NANOS, this::poll);
  }

  int getFirm() {
    return firm;
  }

  RemoteHistory getHistory() {
    return history;
  }

  /**
   * Makes it send gateway records, as a gateway does for a FIX session. Call it before the first
   * bind.
   */
  void setRecords(RecordHistory newRecords) {
    records = newRecords;
  }

  /** Each run of the program has its own timeout, by which the log identifies it. */
  long getTimeoutNanos() {
    return baseTimeoutNanos == 0 ? 0 : baseTimeoutNanos + clientId;
  }

  GatewayService getGateway() {
    return gateways.get(gatewayIndex);
  }

  boolean isBound() {
    return token != 0;
  }

  void setPolling(boolean shouldPoll) {
    isPolling = shouldPoll;
  }

  void setOffering(boolean shouldOffer) {
    isOffering = shouldOffer;
  }

  /** Replaces the program by another one, which has the same history. */
  void restart() {
    closeConnection();
    clientId++;
  }

  /** Sends a gateway record of the bound session. A {@code requestId} of 0 names no request. */
  void sendRecord(long requestId) {
    byte[] record = requireNonNull(records).createRecord(requestId, environment.random());
    requireNonNull(connection)
        .commands
        .add(new GatewayService.SendRecord(token, new UnsafeBuffer(record)));
  }

  private void poll() {
    environment.scheduler().scheduleAction(environment.drawNanos(2 * POLL_NANOS), this::poll);
    if (!isPolling) {
      return;
    }
    long nowNanos = environment.scheduler().getNowNanos();
    boolean isWaiting = token == 0 || history.hasOpenResults();
    noticeNanos = isWaiting ? noticeNanos : nowNanos;
    if (connection != null && connection.notices.isEmpty() && isOverdue(nowNanos)) {
      closeConnection();
      gatewayIndex = (gatewayIndex + 1) % gateways.size();
    }
    if (connection == null) {
      connection = getGateway().connect(firm);
      noticeNanos = nowNanos;
      connection.commands.add(createBind(0));
    }
    Connection current = connection;
    for (Notice notice; (notice = current.notices.peek()) != null && tryHandle(current, notice); ) {
      current.notices.remove();
      noticeNanos = nowNanos;
    }
    if (token != 0
        && isOffering
        && environment.drawChance(environment.profile().offerProbability())) {
      sendRequests(current);
    }
    if (nowNanos - commandNanos
        >= getTimeoutNanos() / IngressTiming.HEARTBEATS_PER_TIMEOUT - 2 * POLL_NANOS) {
      commandNanos = nowNanos;
      current.commands.add(new Heartbeat());
    }
  }

  /** A real client also notices a gateway that does not answer its heartbeats. */
  private boolean isOverdue(long nowNanos) {
    Connection current = connection;
    return nowNanos - noticeNanos > OVERDUE_NANOS + environment.profile().boundNanos()
        || (current != null && current.commands.size() > 40);
  }

  /** Returns false if the replay is not available yet. */
  private boolean tryHandle(Connection current, Notice notice) {
    switch (notice) {
      case Bound bound -> {
        if (!history.tryReplay(IngressMessages.getEpoch(bound.token()), bound.fenceStep())) {
          return false;
        }
        token = bound.token();
        if (records != null) {
          records.startSession(bound.fenceStep());
        }
      }
      case Unbound(UnbindCause cause, long challenge) -> {
        if (cause.isPermanent()) {
          throw new Violation(
              Kind.NO_PROGRESS, "the bind of firm " + firm + " ended with " + cause);
        }
        environment.trace(
            "firm " + firm + " is unbound at " + getGateway().getName() + ": " + cause);
        token = 0;
        if (cause == UnbindCause.NO_SEQUENCER || cause == UnbindCause.FIRM_IN_USE) {
          closeConnection();
          gatewayIndex = (gatewayIndex + 1) % gateways.size();
        } else {
          current.commands.add(createBind(challenge));
        }
      }
      case Response(long result, long detail) ->
          history.addResponse(
              result == 0
                  ? Result.BUSY
                  : new Result(
                      IngressMessages.getEpoch(token),
                      IngressMessages.unpackStep(result),
                      IngressMessages.unpackResultCode(result),
                      detail));
      case GatewayService.Credit credit -> requireNonNull(records).addCredit(credit.byteCount());
      case Fill fill -> history.addEvent(fill.event());
      case Finality finality -> history.addFinality(finality.finalStep());
    }
    return true;
  }

  private void sendRequests(Connection current) {
    SplittableRandom random = environment.random();
    for (int count = 1 + random.nextInt(maxBurstSize);
        count > 0 && history.getUnansweredCount() < 64;
        count--) {
      if (records != null) {
        if (!records.hasCapacity()) {
          return;
        }
        boolean hasRequest = random.nextInt(3) > 0;
        sendRecord(hasRequest ? lastOrderId + 1 : 0);
        if (!hasRequest) {
          continue;
        }
      }
      int side = random.nextInt(2);
      int direction = side == OrderFlags.BUY ? 1 : -1;
      int percentile = random.nextInt(100);
      long id = ++lastOrderId;
      Input input =
          percentile < 30
              ? new Input(
                  StepBatch.packHeader(firm, OrderType.CANCEL, 0),
                  id,
                  Math.max(1, id - 1 - random.nextInt(8)),
                  0)
              : new Input(
                  StepBatch.packHeader(
                      firm, percentile < 85 ? OrderType.LIMIT : OrderType.IOC, side),
                  id,
                  0,
                  StepBatch.packPriceQuantity(
                      MID_PRICE + direction * (percentile < 85 ? -random.nextInt(4) : 3),
                      1 + random.nextInt(3)));
      history.addRequest(input, getTimeoutNanos());
      current.commands.add(new Request(token, input, random.nextInt(8) == 0 ? 1000 : 0));
    }
  }

  private Bind createBind(long challenge) {
    return new Bind(
        clientId, challenge, getTimeoutNanos(), records == null ? null : BindMode.SET_TIMEOUT);
  }

  private void closeConnection() {
    if (connection != null) {
      connection.commands.add(new Close());
    }
    connection = null;
    token = 0;
  }
}
