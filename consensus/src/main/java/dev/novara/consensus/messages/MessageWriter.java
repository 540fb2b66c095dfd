package dev.novara.consensus.messages;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.consensus.ConsensusSettings;
import dev.novara.consensus.catchup.BookSnapshot;
import dev.novara.consensus.codec.AppendEncoder;
import dev.novara.consensus.codec.ArchiveOfferEncoder;
import dev.novara.consensus.codec.ArchiveRequestEncoder;
import dev.novara.consensus.codec.ConfirmRequestEncoder;
import dev.novara.consensus.codec.ConfirmResponseEncoder;
import dev.novara.consensus.codec.ControlRequestEncoder;
import dev.novara.consensus.codec.ControlResponseEncoder;
import dev.novara.consensus.codec.ElectionRequestEncoder;
import dev.novara.consensus.codec.ElectionResponseEncoder;
import dev.novara.consensus.codec.ExitReportEncoder;
import dev.novara.consensus.codec.FetchRequestEncoder;
import dev.novara.consensus.codec.FetchResponseEncoder;
import dev.novara.consensus.codec.FileChunkEncoder;
import dev.novara.consensus.codec.FileRequestEncoder;
import dev.novara.consensus.codec.Flag;
import dev.novara.consensus.codec.HandoverRequestEncoder;
import dev.novara.consensus.codec.HeartbeatEncoder;
import dev.novara.consensus.codec.HistoryUpdateEncoder;
import dev.novara.consensus.codec.JoinEncoder;
import dev.novara.consensus.codec.MessageHeaderEncoder;
import dev.novara.consensus.codec.PollReportEncoder;
import dev.novara.consensus.codec.RepairRequestEncoder;
import dev.novara.consensus.codec.ReplicaIdsEncoder;
import dev.novara.consensus.codec.ReplicaStatusEncoder;
import dev.novara.consensus.codec.ReportEncoder;
import dev.novara.consensus.codec.ReportsEndEncoder;
import dev.novara.consensus.codec.ReportsRequestEncoder;
import dev.novara.consensus.codec.ResignEncoder;
import dev.novara.consensus.codec.SnapshotChunkEncoder;
import dev.novara.consensus.codec.SnapshotRequestEncoder;
import dev.novara.consensus.codec.VoteEncoder;
import dev.novara.consensus.log.BlockBuffer;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.net.Network.Connection;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Builds one message at a time: a {@code begin} method, its fields, any variable-length data, then
 * {@link #sendTo}. One thread uses an instance at a time.
 */
public final class MessageWriter {
  private static final int LENGTH_BYTES = Integer.BYTES;

  private final ExpandableArrayBuffer buffer;
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final HistoryUpdateEncoder historyUpdate = new HistoryUpdateEncoder();
  private final ReplicaStatusEncoder replicaStatus = new ReplicaStatusEncoder();
  private final ElectionResponseEncoder electionResponse = new ElectionResponseEncoder();
  private final ConfirmResponseEncoder confirmResponse = new ConfirmResponseEncoder();
  private final VoteEncoder vote = new VoteEncoder();
  private final ElectionRequestEncoder electionRequest = new ElectionRequestEncoder();
  private final ConfirmRequestEncoder confirmRequest = new ConfirmRequestEncoder();
  private final JoinEncoder join = new JoinEncoder();
  private final AppendEncoder append = new AppendEncoder();
  private final HeartbeatEncoder heartbeat = new HeartbeatEncoder();
  private final ReplicaIdsEncoder replicaIds = new ReplicaIdsEncoder();
  private final ResignEncoder resign = new ResignEncoder();
  private final ExitReportEncoder exitReport = new ExitReportEncoder();
  private final FetchRequestEncoder fetchRequest = new FetchRequestEncoder();
  private final FetchResponseEncoder fetchResponse = new FetchResponseEncoder();
  private final SnapshotRequestEncoder snapshotRequest = new SnapshotRequestEncoder();
  private final SnapshotChunkEncoder snapshotChunk = new SnapshotChunkEncoder();
  private final ArchiveRequestEncoder archiveRequest = new ArchiveRequestEncoder();
  private final ArchiveOfferEncoder archiveOffer = new ArchiveOfferEncoder();
  private final FileRequestEncoder fileRequest = new FileRequestEncoder();
  private final FileChunkEncoder fileChunk = new FileChunkEncoder();
  private final HandoverRequestEncoder handoverRequest = new HandoverRequestEncoder();
  private final ReportEncoder report = new ReportEncoder();
  private final PollReportEncoder pollReport = new PollReportEncoder();
  private final ReportsRequestEncoder reportsRequest = new ReportsRequestEncoder();
  private final RepairRequestEncoder repairRequest = new RepairRequestEncoder();
  private final ReportsEndEncoder reportsEnd = new ReportsEndEncoder();
  private final ControlRequestEncoder controlRequest = new ControlRequestEncoder();
  private final ControlResponseEncoder controlResponse = new ControlResponseEncoder();
  private int length;
  private int dataOffset;

  /** Starts with a small buffer, which grows with the messages. */
  public MessageWriter() {
    buffer = new ExpandableArrayBuffer();
  }

  /** Allocates the buffer for the largest batch of blocks at once. */
  public MessageWriter(ConsensusSettings settings) {
    buffer = new ExpandableArrayBuffer(2 * settings.getBatchBytes() + settings.getMaxBlockBytes());
  }

  public static Flag toFlag(boolean value) {
    return value ? Flag.TRUE : Flag.FALSE;
  }

  void writeHistoryUpdate(int keptCount, List<EpochHistory.Entry> entries, boolean isLast) {
    begin(historyUpdate).keptCount(keptCount).last(toFlag(isLast));
    beginData();
    extendData(EpochHistory.encodeEntries(entries, buffer, length));
  }

  public ReplicaStatusEncoder beginReplicaStatus() {
    return begin(replicaStatus);
  }

  public ElectionResponseEncoder beginElectionResponse() {
    return begin(electionResponse);
  }

  public ConfirmResponseEncoder beginConfirmResponse() {
    return begin(confirmResponse);
  }

  public VoteEncoder beginVote() {
    return begin(vote);
  }

  public ElectionRequestEncoder beginElectionRequest() {
    return begin(electionRequest);
  }

  public ConfirmRequestEncoder beginConfirmRequest() {
    return begin(confirmRequest);
  }

  public JoinEncoder beginJoin() {
    return begin(join);
  }

  /** Begins a message whose data is the blocks that are added next. */
  public AppendEncoder beginAppend() {
    begin(append);
    beginData();
    return append;
  }

  ReportEncoder beginReport() {
    return begin(report);
  }

  PollReportEncoder beginPollReport() {
    return begin(pollReport);
  }

  public RepairRequestEncoder beginRepairRequest() {
    return begin(repairRequest);
  }

  public void writeReportsRequest() {
    begin(reportsRequest);
  }

  public void writeReportsEnd() {
    begin(reportsEnd);
  }

  public HeartbeatEncoder beginHeartbeat() {
    return begin(heartbeat);
  }

  public void writeReplicaIds(List<Long> ids) {
    begin(replicaIds);
    for (int index = 0; index < ids.size(); index++) {
      replicaIds.ids(index, ids.get(index));
    }
  }

  public ResignEncoder beginResign() {
    return begin(resign);
  }

  public ExitReportEncoder beginExitReport() {
    return begin(exitReport);
  }

  public FetchRequestEncoder beginFetchRequest() {
    return begin(fetchRequest);
  }

  /** Begins a message whose data is the blocks that are added next. */
  public void beginFetchResponse(long requestId) {
    begin(fetchResponse).requestId(requestId);
    beginData();
  }

  public SnapshotRequestEncoder beginSnapshotRequest() {
    return begin(snapshotRequest);
  }

  /**
   * Begins a message whose data is the bytes that are added next. See {@link BookSnapshot#decode}.
   */
  public void beginSnapshotChunk(
      long requestId, boolean isLast, boolean isLogComplete, long finalBlockIndex) {
    begin(snapshotChunk)
        .requestId(requestId)
        .last(toFlag(isLast))
        .logComplete(toFlag(isLogComplete))
        .finalBlockIndex(finalBlockIndex);
    beginData();
  }

  public ArchiveRequestEncoder beginArchiveRequest() {
    return begin(archiveRequest);
  }

  public void writeArchiveOffer(long firstBlockIndex, boolean isIntact, List<Long> fileNumbers) {
    begin(archiveOffer).firstBlockIndex(firstBlockIndex).intact(toFlag(isIntact));
    beginData();
    for (long number : fileNumbers) {
      buffer.putLong(length, number, LITTLE_ENDIAN);
      extendData(Long.BYTES);
    }
  }

  public FileRequestEncoder beginFileRequest() {
    return begin(fileRequest);
  }

  /** Begins a message whose data is the bytes that are added next. */
  public void beginFileChunk() {
    begin(fileChunk);
    beginData();
  }

  public ControlRequestEncoder beginControlRequest() {
    return begin(controlRequest);
  }

  public ControlResponseEncoder beginControlResponse() {
    return begin(controlResponse);
  }

  public HandoverRequestEncoder beginHandoverRequest() {
    return begin(handoverRequest);
  }

  public void addBytes(DirectBuffer source, int offset, int byteCount) {
    buffer.putBytes(length, source, offset, byteCount);
    extendData(byteCount);
  }

  public void addBlock(BlockHeader block) {
    addBytes(block.getBuffer(), block.getOffset(), block.getLength());
  }

  /**
   * Adds the blocks from {@code firstIndex} to at most {@code lastIndex} until the data has {@code
   * batchBytes}, and returns the index of the next block.
   */
  public long addBlocks(BlockBuffer blocks, long firstIndex, long lastIndex, int batchBytes) {
    long blockIndex = firstIndex;
    while (blockIndex <= lastIndex && getDataBytes() < batchBytes) {
      addBlock(blocks.getBlock(blockIndex++));
    }
    return blockIndex;
  }

  public int getDataBytes() {
    return length - dataOffset;
  }

  /** Sends the message. A connection that cannot take it is closed, so none is ever skipped. */
  public void sendTo(Connection connection) {
    if (!connection.send(buffer, 0, length)) {
      connection.close();
    }
  }

  private <T extends MessageEncoderFlyweight> T begin(T encoder) {
    header
        .wrap(buffer, 0)
        .blockLength(encoder.sbeBlockLength())
        .templateId(encoder.sbeTemplateId())
        .schemaId(encoder.sbeSchemaId())
        .version(encoder.sbeSchemaVersion());
    encoder.wrap(buffer, MessageHeaderEncoder.ENCODED_LENGTH);
    length = MessageHeaderEncoder.ENCODED_LENGTH + encoder.sbeBlockLength();
    return encoder;
  }

  private void beginData() {
    length += LENGTH_BYTES;
    dataOffset = length;
    extendData(0);
  }

  private void extendData(int byteCount) {
    length += byteCount;
    buffer.putInt(dataOffset - LENGTH_BYTES, length - dataOffset, LITTLE_ENDIAN);
  }
}
