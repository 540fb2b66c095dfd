package dev.novara.consensus;

import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.protocol.Limits;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** Asks the active sequencer, through the replicas, to hand over to a standby. */
public final class HandoverClient implements Network.Handler {
  private static final long TIMEOUT_SECONDS = 15;
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The epochs before and after a handover. Without a standby, one sequencer owns both. */
  public record Result(int oldEpoch, int newEpoch) {}

  private final ReplicaSession[] sessions = new ReplicaSession[Limits.REPLICA_COUNT];
  private final NanoClock clock;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();

  private HandoverClient(ConsensusSettings settings, Network network, NanoClock clock) {
    this.clock = clock;
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] = new ReplicaSession(settings, index, network, clock.nanoTime());
    }
  }

  /**
   * Blocks until the start of a later epoch is final.
   *
   * @param network has the operator's credentials
   * @throws NovaraException if no sequencer is active, or none takes over in time
   */
  public static Result requestHandover(
      ConsensusSettings settings, Network network, NanoClock clock) {
    var client = new HandoverClient(settings, network, clock);
    int oldEpoch = client.waitForEpochAbove(0, network, "no sequencer is active");
    client.writer.beginHandoverRequest().epoch(oldEpoch);
    ReplicaSession.sendToAll(client.sessions, client.writer);
    String failure = "no sequencer took over from epoch " + oldEpoch;
    return new Result(oldEpoch, client.waitForEpochAbove(oldEpoch, network, failure));
  }

  private int waitForEpochAbove(int epoch, Network network, String failure) {
    long startNanos = clock.nanoTime();
    while (clock.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
      network.poll(this, POLL_NANOS);
      for (ReplicaSession session : sessions) {
        session.doWork(clock.nanoTime());
        if (session.getPromisedEpoch() > epoch && isServed(session.getPromisedEpoch())) {
          return session.getPromisedEpoch();
        }
      }
    }
    throw new NovaraException(failure + " after " + TIMEOUT_SECONDS + " s");
  }

  private boolean isServed(int epoch) {
    int count = 0;
    for (ReplicaSession session : sessions) {
      if (session.getConnection() != null
          && !session.isPreVoteGiven()
          && session.getFinalEpoch() == epoch) {
        count++;
      }
    }
    return count >= Limits.QUORUM_SIZE;
  }

  @Override
  public void onConnected(Connection connection) {
    // A session becomes usable with its first status.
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
      case ReplicaStatusDecoder.TEMPLATE_ID -> session.onStatus(reader);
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
}
