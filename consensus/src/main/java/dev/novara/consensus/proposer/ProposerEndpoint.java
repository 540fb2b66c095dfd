package dev.novara.consensus.proposer;

import dev.novara.consensus.BackOffTimer;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.FetchRelay;
import dev.novara.consensus.codec.ConfirmResponseDecoder;
import dev.novara.consensus.codec.ControlRequestDecoder;
import dev.novara.consensus.codec.ElectionResponseDecoder;
import dev.novara.consensus.codec.FetchRequestDecoder;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.HandoverRequestDecoder;
import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.consensus.codec.PollReportDecoder;
import dev.novara.consensus.codec.ReplicaIdsDecoder;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.codec.SnapshotRequestDecoder;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.PollReport;
import dev.novara.consensus.session.ReplicaSession;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;

/** A sequencer's connections to the replicas. It decodes their messages for the proposer. */
public final class ProposerEndpoint implements Network.Handler {
  private final NanoClock clock;
  private final EventLog eventLog;
  private final ReplicaSession[] sessions = new ReplicaSession[Limits.REPLICA_COUNT];
  private final BackOffTimer[] errorTimers = new BackOffTimer[Limits.REPLICA_COUNT];
  private final ReplacementFilter replacementFilter = new ReplacementFilter(sessions);
  private final Network network;
  private final Proposer proposer;
  private final FetchRelay relay;
  private final QuorumClock quorumClock;
  private final MessageReader reader = new MessageReader();

  private final ElectionResponseDecoder electionResponse = new ElectionResponseDecoder();
  private final ConfirmResponseDecoder confirmResponse = new ConfirmResponseDecoder();
  private final ReplicaIdsDecoder replicaIds = new ReplicaIdsDecoder();
  private final VoteDecoder vote = new VoteDecoder();
  private final HandoverRequestDecoder handoverRequest = new HandoverRequestDecoder();
  private final ControlRequestDecoder controlRequest = new ControlRequestDecoder();
  private final MessageWriter controlWriter = new MessageWriter();
  private final PollReportDecoder pollReportDecoder = new PollReportDecoder();
  private final PollReport pollReport = new PollReport();
  private ControlHandler controlHandler = (_, _, _) -> {};
  private Consumer<PollReport> pollReportHandler = _ -> {};

  public ProposerEndpoint(
      ConsensusSettings settings,
      int sequencerIndex,
      NanoClock clock,
      Network network,
      StepPipeline pipeline,
      EventLog eventLog) {
    this.clock = clock;
    this.network = network;
    this.eventLog = eventLog;
    quorumClock = new QuorumClock(eventLog);
    long nowNanos = clock.nanoTime();
    for (int index = 0; index < sessions.length; index++) {
      sessions[index] = new ReplicaSession(settings, index, network, nowNanos);
      errorTimers[index] = new BackOffTimer(0);
    }
    proposer = new Proposer(settings, sequencerIndex, sessions, pipeline, eventLog, nowNanos);
    relay = new FetchRelay(settings, sessions);
  }

  /** Call it before the first poll of the network. */
  public void setControlHandler(ControlHandler handler) {
    controlHandler = handler;
  }

  /** The handler gets a reused object, once for each replica that relays the report. */
  public void setPollReportHandler(Consumer<PollReport> handler) {
    pollReportHandler = handler;
  }

  public void sendPollReport(PollReport report) {
    report.write(controlWriter);
    ReplicaSession.sendToAll(sessions, controlWriter);
  }

  /** Tells the operator that its request is the final step {@code step}. */
  public void sendControlResponse(long requestId, int epoch, long step, int resultCode) {
    controlWriter
        .beginControlResponse()
        .requestId(requestId)
        .step(step)
        .epoch(epoch)
        .resultCode(resultCode);
    ReplicaSession.sendToAll(sessions, controlWriter);
  }

  public Proposer getProposer() {
    return proposer;
  }

  public QuorumClock getQuorumClock() {
    return quorumClock;
  }

  public ReplicaSession getSession(int replicaIndex) {
    return sessions[replicaIndex];
  }

  /** Acts on the received messages and on the time. Call it after each poll of the network. */
  public int doWork(long nowNanos) {
    quorumClock.recordPoll(nowNanos);
    proposer.getOwnReport().setMembersVersion(network.getMemberState().version());
    for (ReplicaSession session : sessions) {
      session.doWork(nowNanos);
    }
    return proposer.doWork(nowNanos);
  }

  @Override
  public void onConnected(Connection connection) {
    // A session becomes usable only with its first status.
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
    long nowNanos = clock.nanoTime();
    session.onFrame(nowNanos);
    try {
      onMessage(session, connection, reader.wrap(buffer, offset, length), nowNanos);
    } catch (MalformedDataException | UnsupportedVersionException exception) {
      int index = session.getReplicaIndex();
      if (errorTimers[index].isDue(true, nowNanos)) {
        eventLog.log("disconnecting from replica %d: %s", index, exception.getMessage());
      }
      session.onClosed(String.valueOf(exception.getMessage()), nowNanos);
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    ReplicaSession session = ReplicaSession.find(sessions, connection);
    if (session != null) {
      if (session.getConnection() != null) {
        eventLog.log(
            "the connection to replica %d closed: %s",
            session.getReplicaIndex(), connection.getCloseReason());
      }
      session.onClosed(connection.getCloseReason(), clock.nanoTime());
    }
  }

  private boolean isActive() {
    return proposer.getRole() == Proposer.Role.ACTIVE;
  }

  private void onMessage(
      ReplicaSession session, Connection connection, int templateId, long nowNanos) {
    switch (templateId) {
      case VoteDecoder.TEMPLATE_ID -> proposer.onVote(session, reader.readFields(vote), nowNanos);
      case ReplicaStatusDecoder.TEMPLATE_ID -> {
        session.onStatus(reader);
        replacementFilter.closeOutdatedSessions(nowNanos);
        quorumClock.recordTime(session.getReplicaIndex(), session.getUtcMicros(), nowNanos);
        proposer.onStatus();
      }
      case ReplicaIdsDecoder.TEMPLATE_ID -> {
        replacementFilter.onReplicaIds(
            session.getReplicaIndex(), connection, reader.readFields(replicaIds));
        replacementFilter.closeOutdatedSessions(nowNanos);
      }
      case ReportDecoder.TEMPLATE_ID -> proposer.getReports().onReport(reader, nowNanos);
      case PollReportDecoder.TEMPLATE_ID -> {
        pollReport.read(reader.readFields(pollReportDecoder));
        pollReportHandler.accept(pollReport);
      }
      case HistoryUpdateDecoder.TEMPLATE_ID -> session.onHistoryUpdate(reader);
      case ElectionResponseDecoder.TEMPLATE_ID ->
          proposer.onElectionResponse(session, reader.readFields(electionResponse));
      case ConfirmResponseDecoder.TEMPLATE_ID ->
          proposer.onConfirmResponse(session, reader.readFields(confirmResponse));
      case FetchResponseDecoder.TEMPLATE_ID -> {
        if (!relay.tryForwardBlocks(connection, reader)) {
          proposer.getFetcher().onFetchResponse(connection, reader, nowNanos);
        }
      }
      case SnapshotChunkDecoder.TEMPLATE_ID -> {
        if (!relay.tryForwardChunk(connection, reader)) {
          proposer.getFetcher().onSnapshotChunk(connection, reader, nowNanos);
        }
      }
      case FetchRequestDecoder.TEMPLATE_ID ->
          relay.onFetchRequest(session.getReplicaIndex(), connection, reader, isActive(), nowNanos);
      case SnapshotRequestDecoder.TEMPLATE_ID ->
          relay.onSnapshotRequest(
              session.getReplicaIndex(), connection, reader, isActive(), nowNanos);
      case ControlRequestDecoder.TEMPLATE_ID -> {
        ControlStep control = reader.readControl(controlRequest);
        controlHandler.onControlRequest(
            controlRequest.requestId(), controlRequest.epoch(), control);
      }
      case HandoverRequestDecoder.TEMPLATE_ID -> {
        if (reader.readFields(handoverRequest).epoch() == proposer.getEpoch()) {
          proposer.onHandoverRequest(handoverRequest.targetIndex());
        }
      }
      default -> throw reader.createUnexpectedMessageException();
    }
  }
}
