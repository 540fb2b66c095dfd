package dev.novara.consensus.session;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ControlResponseDecoder;
import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends an operator's requests through the replicas to the active sequencer: a handover, or a
 * control step until it is final. A sequencer applies a request once in its epoch. After a failover
 * the step can be in the log twice, but never after the step that {@link #getResult} reports.
 */
public final class ControlClient implements Network.Handler {
  /**
   * A final control step.
   *
   * @param resultCode ACCEPTED, or the book's rejection
   */
  public record Result(long step, int resultCode) {}

  /** The election timeout does not bound the round trip from the operator's host. */
  private static final long MIN_CONNECT_TIMEOUT_NANOS = 5_000_000_000L;

  private final ReplicaSession[] sessions = new ReplicaSession[Limits.REPLICA_COUNT];
  private final NanoClock clock;
  private final long resendIntervalNanos;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();
  private final ControlResponseDecoder response = new ControlResponseDecoder();

  private @Nullable ControlStep openControl;
  private @Nullable Result result;
  private long requestId;
  private long resendNanos;

  /** The highest epoch that a quorum has served. */
  private int epoch;

  /** {@code network} has the operator's credentials. */
  public ControlClient(ConsensusSettings settings, Network network, NanoClock clock) {
    this.clock = clock;
    resendIntervalNanos = settings.getStatusIntervalNanos();
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] = new ReplicaSession(settings, index, network, clock.nanoTime());
      sessions[index].setMinConnectTimeoutNanos(MIN_CONNECT_TIMEOUT_NANOS);
    }
  }

  /** Starts a request. {@code newRequestId} must differ from that of every other request. */
  public void submit(long newRequestId, ControlStep control) {
    requestId = newRequestId;
    openControl = control;
    result = null;
    resendNanos = clock.nanoTime();
  }

  /** Returns null until the submitted step is final. */
  public @Nullable Result getResult() {
    return result;
  }

  /** Returns false if no replica has named a sequencer yet, so that nothing was sent. */
  public boolean hasFoundSequencer() {
    return epoch > 0;
  }

  /** Returns an epoch above {@code minEpoch} in which a quorum has a live sequencer, or 0. */
  public int findServedEpochAbove(int minEpoch) {
    for (ReplicaSession session : sessions) {
      if (session.getPromisedEpoch() > minEpoch && isServed(session.getPromisedEpoch())) {
        return session.getPromisedEpoch();
      }
    }
    return 0;
  }

  /** Returns the indexes of the replicas that have sent a status on their current connection. */
  public List<Integer> listPresentReplicas() {
    return Arrays.stream(sessions)
        .filter(session -> session.getConnection() != null)
        .map(ReplicaSession::getReplicaIndex)
        .toList();
  }

  /**
   * Asks the sequencer of {@code servedEpoch} to hand over to the sequencer {@code targetIndex}, or
   * with -1 to any standby. It is not resent.
   */
  public void requestHandover(int servedEpoch, int targetIndex) {
    writer.beginHandoverRequest().epoch(servedEpoch).targetIndex(targetIndex);
    ReplicaSession.sendToAll(sessions, writer);
  }

  /** Connects and resends. Call it after each poll of the network. */
  public void doWork() {
    long nowNanos = clock.nanoTime();
    for (ReplicaSession session : sessions) {
      session.doWork(nowNanos);
    }
    if (openControl == null || epoch == 0 || nowNanos - resendNanos < 0) {
      return;
    }
    resendNanos = nowNanos + resendIntervalNanos;
    writer
        .beginControlRequest()
        .requestId(requestId)
        .header(openControl.getHeader())
        .targetId(openControl.value())
        .priceQuantity(openControl.getPriceQuantity())
        .epoch(epoch);
    ReplicaSession.sendToAll(sessions, writer);
  }

  @Override
  public void onConnected(Connection connection) {
    for (ReplicaSession session : sessions) {
      session.onConnected(connection);
    }
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session == null) {
      return;
    }
    session.onFrame(clock.nanoTime());
    switch (reader.wrap(buffer, offset, length)) {
      case HistoryUpdateDecoder.TEMPLATE_ID -> session.onHistoryUpdate(reader);
      case ReplicaStatusDecoder.TEMPLATE_ID -> {
        session.onStatus(reader);
        // One replica alone may be of an earlier restore, whose epochs can be higher.
        if (session.getFinalEpoch() > epoch && isServed(session.getFinalEpoch())) {
          epoch = session.getFinalEpoch();
        }
      }
      case ControlResponseDecoder.TEMPLATE_ID -> onResponse();
      default -> throw reader.createUnexpectedMessageException();
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session != null) {
      session.disconnect(clock.nanoTime());
    }
  }

  private boolean isServed(int promisedEpoch) {
    int count = 0;
    for (ReplicaSession session : sessions) {
      if (session.getConnection() != null
          && !session.isPreVoteGiven()
          && session.getFinalEpoch() == promisedEpoch) {
        count++;
      }
    }
    return count >= Limits.QUORUM_SIZE;
  }

  /** Ignores an earlier epoch's response: the copy sent to the next epoch may still be applied. */
  private void onResponse() {
    reader.readFields(response);
    if (openControl != null && response.requestId() == requestId && response.epoch() == epoch) {
      openControl = null;
      result = new Result(response.step(), response.resultCode());
    }
  }
}
