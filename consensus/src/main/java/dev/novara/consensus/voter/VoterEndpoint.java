package dev.novara.consensus.voter;

import static java.util.Objects.requireNonNull;

import dev.novara.consensus.BackOffTimer;
import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.EventLog;
import dev.novara.consensus.catchup.ArchiveHandler;
import dev.novara.consensus.catchup.FetchHandler;
import dev.novara.consensus.catchup.PeerCatchUp;
import dev.novara.consensus.codec.AppendDecoder;
import dev.novara.consensus.codec.ArchiveRequestDecoder;
import dev.novara.consensus.codec.ConfirmRequestDecoder;
import dev.novara.consensus.codec.ControlRequestDecoder;
import dev.novara.consensus.codec.ControlResponseDecoder;
import dev.novara.consensus.codec.ElectionRequestDecoder;
import dev.novara.consensus.codec.ExitReportDecoder;
import dev.novara.consensus.codec.FetchMode;
import dev.novara.consensus.codec.FetchRequestDecoder;
import dev.novara.consensus.codec.FetchResponseDecoder;
import dev.novara.consensus.codec.FileRequestDecoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.HandoverRequestDecoder;
import dev.novara.consensus.codec.HeartbeatDecoder;
import dev.novara.consensus.codec.HistoryUpdateDecoder;
import dev.novara.consensus.codec.JoinDecoder;
import dev.novara.consensus.codec.PollReportDecoder;
import dev.novara.consensus.codec.RepairRequestDecoder;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.ReportsRequestDecoder;
import dev.novara.consensus.codec.ResignDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.codec.SnapshotRequestDecoder;
import dev.novara.consensus.messages.HistoryReceiver;
import dev.novara.consensus.messages.MessageReader;
import dev.novara.consensus.messages.MessageWriter;
import dev.novara.consensus.messages.SequencerReport;
import dev.novara.consensus.messages.SequencerReports;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.net.MemberState;
import dev.novara.protocol.net.Network;
import dev.novara.protocol.net.Network.Connection;
import dev.novara.protocol.net.Principal.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochMicroClock;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A replica's replication port. It checks each sender's role and routes the messages. */
public final class VoterEndpoint implements Network.Handler {
  private static final class SequencerLink {
    final HistoryReceiver historyReceiver = new HistoryReceiver();
    long reportNanos;

    /** Runs while this connection reports, and another one with its key leads. */
    final BackOffTimer sharedKeyTimer;

    /** On this replica's clock: the sequencer sent its last heartbeat at this time or later. */
    long heartbeatSendNanos;

    SequencerLink(long nowNanos, long sharedKeyDelayNanos) {
      sharedKeyTimer = new BackOffTimer(sharedKeyDelayNanos);
      heartbeatSendNanos = nowNanos;
      reportNanos = nowNanos;
    }
  }

  private final ConsensusSettings settings;
  private final NanoClock clock;
  private final Network network;
  private final EventLog eventLog;
  private final FetchHandler fetchHandler;
  private final VoterStorage storage;
  private final Voter voter;
  private final StatusPublisher statusPublisher;
  private final PeerCatchUp catchUp;
  private final SequencerReports reports;
  private final MessageWriter writer = new MessageWriter();
  private final List<Connection> connections = new ArrayList<>();
  private final List<Connection> controlClients = new ArrayList<>();
  private final Map<Connection, SequencerLink> sequencerLinks = new HashMap<>();
  private final MessageReader reader = new MessageReader();
  private final ElectionRequestDecoder electionRequest = new ElectionRequestDecoder();
  private final ConfirmRequestDecoder confirmRequest = new ConfirmRequestDecoder();
  private final JoinDecoder join = new JoinDecoder();
  private final AppendDecoder append = new AppendDecoder();
  private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
  private final RepairRequestDecoder repairRequest = new RepairRequestDecoder();
  private final ResignDecoder resign = new ResignDecoder();
  private final ExitReportDecoder exitReport = new ExitReportDecoder();
  private final PollReportDecoder pollReport = new PollReportDecoder();
  private final FetchRequestDecoder fetchRequest = new FetchRequestDecoder();
  private final SnapshotRequestDecoder snapshotRequest = new SnapshotRequestDecoder();
  private final HandoverRequestDecoder handoverRequest = new HandoverRequestDecoder();
  private final ControlRequestDecoder controlRequest = new ControlRequestDecoder();
  private final ControlResponseDecoder controlResponse = new ControlResponseDecoder();

  private MemberState sentMemberState = MemberState.INITIAL;

  /** Listens on the replica's address. {@code bootId} differs from that of each earlier start. */
  public VoterEndpoint(
      ConsensusSettings settings,
      int replicaIndex,
      long bootId,
      NanoClock clock,
      EpochMicroClock utcClock,
      Network network,
      VoterStorage storage,
      HostRecord hostRecord,
      FetchHandler fetchHandler,
      EventLog eventLog) {
    this.settings = settings;
    this.clock = clock;
    this.network = network;
    this.storage = storage;
    this.eventLog = eventLog;
    this.fetchHandler = fetchHandler;
    reports = new SequencerReports(settings);
    long nowNanos = clock.nanoTime();
    voter = new Voter(settings, bootId, storage, hostRecord, writer, eventLog, nowNanos);
    statusPublisher = new StatusPublisher(settings, voter, storage, utcClock, writer);
    var target = new VoterCatchUpTarget(settings, voter, storage);
    catchUp = new PeerCatchUp(settings, replicaIndex, network, target, writer, eventLog, nowNanos);
    network.listen(settings.replicaAddresses().get(replicaIndex));
  }

  public Voter getVoter() {
    return voter;
  }

  /** Returns whether {@link #doWork} is due sooner than the next heartbeat. */
  public boolean isCatchUpPacing() {
    return catchUp.isPacing();
  }

  /** Acts on the storage's progress and on the time. Call it after each poll of the network. */
  public void doWork() {
    publishReplicaIds();
    long nowNanos = clock.nanoTime();
    voter.doWork(nowNanos);
    statusPublisher.doWork(nowNanos);
    if (voter.isGrantReady() && statusPublisher.isCurrent(voter.getSequencerConnection())) {
      voter.sendGrant();
    }
    catchUp.doWork(nowNanos);
  }

  /**
   * The operator starts a replica's successor once three others have its id. Each sequencer must
   * therefore get that id before any later grant or vote of this replica.
   */
  @SuppressWarnings("ReferenceEquality") // The state is immutable, and this runs for each frame.
  private void publishReplicaIds() {
    MemberState state = network.getMemberState();
    if (state != sentMemberState) {
      sentMemberState = state;
      sequencerLinks.keySet().forEach(this::sendReplicaIds);
    }
  }

  private void sendReplicaIds(Connection sequencer) {
    if (sentMemberState.version() > 0) {
      writer.writeReplicaIds(sentMemberState.replicaIds());
      writer.sendTo(sequencer);
    }
  }

  /** Closes every connection, so that sequencers discard this replica's grants and votes. */
  public void onLogDamaged() {
    voter.onLogDamaged();
    while (!connections.isEmpty()) {
      closeConnection(connections.getLast());
    }
  }

  @Override
  public void onConnected(Connection connection) {
    if (connection.getPeer().role() == Role.SEQUENCER) {
      closeAbandonedConnections(connection);
      publishReplicaIds();
      sendReplicaIds(connection);
      sequencerLinks.put(
          connection, new SequencerLink(clock.nanoTime(), settings.getProgressTimeoutNanos()));
    }
    connections.add(connection);
    if (connection.getPeer().role() == Role.REPLICA) {
      catchUp.onConnected(connection);
    } else {
      statusPublisher.addSubscriber(connection);
    }
    if (connection.getPeer().role() == Role.SEQUENCER) {
      reports.sendAll(connection, writer, clock.nanoTime());
    }
  }

  /**
   * An earlier connection with the same key that still sends may be of a second process, as when a
   * replaced host returns. It stays open, and epochs fence the two like any other sequencers.
   */
  private void closeAbandonedConnections(Connection opened) {
    long nowNanos = clock.nanoTime();
    for (Connection other : List.copyOf(connections)) {
      if (other.getPeer().equals(opened.getPeer())
          && !voter.isFollowing(other)
          && nowNanos - getLink(other).reportNanos > settings.getConnectionTimeoutNanos()) {
        closeConnection(other);
      }
    }
  }

  private void onReport(Connection connection) {
    long nowNanos = clock.nanoTime();
    SequencerLink link = getLink(connection);
    link.reportNanos = nowNanos;
    relayReport(reports.onReport(reader, nowNanos), nowNanos);
    Connection active = voter.getSequencerConnection();
    boolean isKeyShared =
        active != null
            && active != connection
            && voter.isFollowing(active)
            && active.getPeer().equals(connection.getPeer());
    // After a partition, the old and the new connection of one process overlap briefly.
    if (link.sharedKeyTimer.isDue(isKeyShared, nowNanos)) {
      eventLog.log(
          "two processes use the key of sequencer%d: one leads epoch %d, and the other is fenced; stop the one on the replaced host",
          connection.getPeer().index(), voter.getPromisedEpoch());
    }
  }

  private SequencerLink getLink(Connection connection) {
    return requireNonNull(sequencerLinks.get(connection));
  }

  @Override
  public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
    if (!connections.contains(connection)) {
      return;
    }
    publishReplicaIds();
    try {
      int templateId = reader.wrap(buffer, offset, length);
      switch (connection.getPeer().role()) {
        case SEQUENCER -> onSequencerMessage(connection, templateId);
        case REPLICA -> onPeerMessage(connection, templateId);
        case MONITOR -> onMonitorMessage(connection, templateId);
        default -> onOperatorMessage(connection, templateId);
      }
    } catch (MalformedDataException | UnsupportedVersionException exception) {
      eventLog.log(
          "closing the connection of %s: %s", connection.getPeer(), exception.getMessage());
      closeConnection(connection);
    }
  }

  @Override
  public void onClosed(Connection connection, boolean isRefused) {
    connections.remove(connection);
    controlClients.remove(connection);
    sequencerLinks.remove(connection);
    statusPublisher.removeSubscriber(connection);
    voter.onClosed(connection);
    catchUp.onClosed(connection, clock.nanoTime());
    fetchHandler.onClosed(connection);
  }

  private void closeConnection(Connection connection) {
    connection.close();
    onClosed(connection, false);
  }

  private void onSequencerMessage(Connection connection, int templateId) {
    switch (templateId) {
      case AppendDecoder.TEMPLATE_ID ->
          voter.onAppend(connection, reader.readFields(append), reader);
      case HeartbeatDecoder.TEMPLATE_ID -> {
        voter.onFencingToken(reader.readFields(heartbeat).fencingToken());
        if (heartbeat.replicaClockNanos() != HeartbeatDecoder.replicaClockNanosNullValue()) {
          getLink(connection).heartbeatSendNanos = heartbeat.replicaClockNanos();
        }
        voter.onHeartbeat(
            connection, heartbeat.epoch(), heartbeat.replicaClockNanos(), clock.nanoTime());
      }
      case ElectionRequestDecoder.TEMPLATE_ID -> {
        reader.readFields(electionRequest);
        voter.onElectionRequest(
            connection,
            electionRequest.epoch(),
            electionRequest.replacedEpoch(),
            electionRequest.restoreId(),
            electionRequest.firstElectionRaw() == Flag.TRUE.value(),
            clock.nanoTime());
        voter.onSequencerTimeout(connection, electionRequest.electionTimeoutNanos());
      }
      case ConfirmRequestDecoder.TEMPLATE_ID -> {
        voter.onFencingToken(reader.readFields(confirmRequest).fencingToken());
        voter.onConfirmRequest(connection, confirmRequest.epoch());
      }
      case HistoryUpdateDecoder.TEMPLATE_ID ->
          getHistoryReceiver(connection).onHistoryUpdate(reader);
      case JoinDecoder.TEMPLATE_ID -> {
        voter.onJoin(
            connection,
            reader.readFields(join).epoch(),
            join.restoreId(),
            getHistoryReceiver(connection).getHistory(),
            clock.nanoTime());
        voter.onSequencerTimeout(connection, join.electionTimeoutNanos());

        // The first append may be the next frame, and is dropped unless the join is complete.
        voter.doWork(clock.nanoTime());
      }
      case ReportDecoder.TEMPLATE_ID -> onReport(connection);
      case PollReportDecoder.TEMPLATE_ID -> relayPollReport(connection);
      case ControlResponseDecoder.TEMPLATE_ID -> {
        reader.readFields(controlResponse);
        controlClients.forEach(reader::tryForward);
      }
      case RepairRequestDecoder.TEMPLATE_ID -> onRepairRequest(connection);
      case ResignDecoder.TEMPLATE_ID ->
          voter.onResign(connection, reader.readFields(resign).epoch());
      default -> onFetchMessage(connection, templateId);
    }
  }

  /** After a delay or an election, the quorum may need this replica. The sequencer asks again. */
  private void onRepairRequest(Connection connection) {
    long lostBlockIndex = reader.readFields(repairRequest).lostBlockIndex();
    long sendNanos = getLink(connection).heartbeatSendNanos;
    long maxAgeNanos = clock.nanoTime() - sendNanos;
    if (lostBlockIndex != 0
        || (connection == voter.getSequencerConnection()
            && maxAgeNanos < settings.getRepairTimeoutNanos())) {
      storage.permitRepair(lostBlockIndex, sendNanos);
    } else {
      eventLog.log("ignoring an outdated repair request");
    }
  }

  private void relayReport(@Nullable SequencerReport report, long nowNanos) {
    for (int index = 0; report != null && index < connections.size(); index++) {
      if (connections.get(index).getPeer().role() == Role.SEQUENCER) {
        reports.send(report, connections.get(index), writer, nowNanos);
      }
    }
  }

  private HistoryReceiver getHistoryReceiver(Connection connection) {
    return getLink(connection).historyReceiver;
  }

  private void relayPollReport(Connection source) {
    reader.readFields(pollReport);
    forwardToSequencers(source);
  }

  private void onMonitorMessage(Connection connection, int templateId) {
    switch (templateId) {
      case ExitReportDecoder.TEMPLATE_ID -> onExitReport();
      case PollReportDecoder.TEMPLATE_ID -> relayPollReport(connection);
      default -> throw reader.createUnexpectedMessageException();
    }
  }

  /** Does now what the kernel does once it has freed the memory of the sequencer that exited. */
  private void onExitReport() {
    Connection sequencer = voter.getSequencerConnection();
    if (reader.readFields(exitReport).epoch() == voter.getPromisedEpoch() && sequencer != null) {
      eventLog.log("a monitor reports the exit of the sequencer of epoch %d", exitReport.epoch());
      closeConnection(sequencer);
    }
  }

  private void onPeerMessage(Connection connection, int templateId) {
    switch (templateId) {
      case ArchiveRequestDecoder.TEMPLATE_ID -> {
        ArchiveRequestDecoder request = reader.readFields(new ArchiveRequestDecoder());
        requireArchiveHandler()
            .onArchiveRequest(
                connection, Math.max(1, request.firstBlockIndex()), request.lastBlockIndex());
      }
      case FileRequestDecoder.TEMPLATE_ID -> {
        FileRequestDecoder request = reader.readFields(new FileRequestDecoder());
        requireArchiveHandler().onFileRequest(connection, request.fileIndex(), request.position());
      }
      default -> onFetchMessage(connection, templateId);
    }
  }

  private ArchiveHandler requireArchiveHandler() {
    ArchiveHandler handler = fetchHandler.getArchiveHandler();
    if (handler == null) {
      throw reader.createUnexpectedMessageException();
    }
    return handler;
  }

  private void onFetchMessage(Connection connection, int templateId) {
    switch (templateId) {
      case FetchResponseDecoder.TEMPLATE_ID ->
          catchUp.getFetcher().onFetchResponse(connection, reader, clock.nanoTime());
      case SnapshotChunkDecoder.TEMPLATE_ID ->
          catchUp.getFetcher().onSnapshotChunk(connection, reader, clock.nanoTime());
      case FetchRequestDecoder.TEMPLATE_ID -> {
        reader.readFields(fetchRequest);
        fetchHandler.onFetchRequest(
            connection,
            fetchRequest.requestId(),
            Math.max(1, fetchRequest.firstBlockIndex()),
            fetchRequest.modeRaw() == FetchMode.FINAL.value(),
            fetchRequest.snapshotPreferredRaw() == Flag.TRUE.value());
      }
      case SnapshotRequestDecoder.TEMPLATE_ID ->
          fetchHandler.onSnapshotRequest(
              connection, reader.readFields(snapshotRequest).requestId());
      default -> throw reader.createUnexpectedMessageException();
    }
  }

  private void onOperatorMessage(Connection connection, int templateId) {
    if (connection.getPeer().role() != Role.OPERATOR) {
      throw reader.createUnexpectedMessageException();
    }
    switch (templateId) {
      case HandoverRequestDecoder.TEMPLATE_ID -> {
        if (reader.readFields(handoverRequest).epoch() == voter.getPromisedEpoch()) {
          voter.onHandoverRequest(handoverRequest.targetIndex());
        }
      }
      case ReportsRequestDecoder.TEMPLATE_ID -> {
        reports.sendAll(connection, writer, clock.nanoTime());
        writer.writeReportsEnd();
        writer.sendTo(connection);
      }
      case ControlRequestDecoder.TEMPLATE_ID -> {
        reader.readControl(controlRequest);
        if (!controlClients.contains(connection)) {
          controlClients.add(connection);
        }
        forwardToSequencers(connection);
      }
      default -> throw reader.createUnexpectedMessageException();
    }
  }

  /** The source repeats its message, so a copy may be lost. */
  private void forwardToSequencers(Connection source) {
    for (int index = 0; index < connections.size(); index++) {
      Connection connection = connections.get(index);
      if (connection != source && connection.getPeer().role() == Role.SEQUENCER) {
        reader.tryForward(connection);
      }
    }
  }
}
