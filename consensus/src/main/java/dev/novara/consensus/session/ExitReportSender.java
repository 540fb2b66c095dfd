package dev.novara.consensus.session;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.PollReport;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/**
 * Keeps a monitor's connections to the replicas open, so that the report of a sequencer's exit
 * needs no handshake. A replica then closes that sequencer's connection, so a wrong report costs at
 * most an election.
 */
public final class ExitReportSender implements Network.Handler {
  private final NanoClock clock;
  private final ReplicaSession[] sessions = new ReplicaSession[Limits.REPLICA_COUNT];
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();

  public ExitReportSender(ConsensusSettings settings, Network network, NanoClock clock) {
    this.clock = clock;
    Arrays.setAll(
        sessions, index -> new ReplicaSession(settings, index, network, clock.nanoTime()));
  }

  /** Reopens failed connections. Call it after each poll of the network. */
  public void doWork() {
    long nowNanos = clock.nanoTime();
    for (ReplicaSession session : sessions) {
      session.doWork(nowNanos);
    }
  }

  /** Reports that the sequencer of {@code epoch} has exited. */
  public void reportExit(int epoch) {
    writer.beginExitReport().epoch(epoch);
    ReplicaSession.sendToAll(sessions, writer);
  }

  public void sendPollReport(PollReport report) {
    report.write(writer);
    ReplicaSession.sendToAll(sessions, writer);
  }

  @Override
  public void onConnected(Connection connection) {
    for (ReplicaSession session : sessions) {
      session.onConnected(connection);
    }
    // No sequencer has epoch 0. This loads the code of a report on both sides.
    writer.beginExitReport().epoch(0);
    writer.sendTo(connection);
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session == null) {
      return;
    }
    session.onFrame(clock.nanoTime());
    try {
      if (reader.wrap(buffer, offset, length) == ReplicaStatusDecoder.TEMPLATE_ID) {
        session.onStatus(reader);
      }
    } catch (MalformedDataException | UnsupportedVersionException _) {
      // The sequencers log the cause.
      session.disconnect(clock.nanoTime());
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
