package dev.novara.consensus.messages;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.consensus.codec.ControlRequestDecoder;
import dev.novara.consensus.codec.ElectionRequestDecoder;
import dev.novara.consensus.codec.JoinDecoder;
import dev.novara.consensus.codec.MessageHeaderDecoder;
import dev.novara.consensus.codec.PollReportDecoder;
import dev.novara.consensus.codec.ReplicaState;
import dev.novara.consensus.codec.ReplicaStatusDecoder;
import dev.novara.consensus.codec.ReportDecoder;
import dev.novara.consensus.codec.SnapshotChunkDecoder;
import dev.novara.consensus.codec.VoteDecoder;
import dev.novara.protocol.ControlStep;
import dev.novara.protocol.EpochHistory;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.BlockValidator;
import dev.novara.protocol.net.Network.Connection;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Reads one received frame at a time. Each method throws {@link MalformedDataException} rather than
 * read beyond the frame. One thread uses an instance.
 */
public final class MessageReader {
  /** The schema version of protocol version 1. */
  private static final int OLDEST_VERSION = 8;

  private final UnsafeBuffer frame = new UnsafeBuffer(new byte[0]);
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final BlockValidator validator = new BlockValidator();
  private int position;
  private int dataEnd;

  /** Checks the header of a frame, and returns its template id. */
  public int wrap(DirectBuffer buffer, int offset, int length) {
    frame.wrap(buffer, offset, length);
    checkAvailable(0, MessageHeaderDecoder.ENCODED_LENGTH, length);
    header.wrap(frame, 0);
    if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
      throw new MalformedDataException("message has the unknown schema id " + header.schemaId());
    }
    if (header.version() < OLDEST_VERSION) {
      throw new UnsupportedVersionException(
          "replication message", header.version(), OLDEST_VERSION);
    }
    return header.templateId();
  }

  /** Points {@code decoder} at the fixed-length fields. It skips those of a later version. */
  public <T extends MessageDecoderFlyweight> T readFields(T decoder) {
    position = MessageHeaderDecoder.ENCODED_LENGTH;
    int blockLength = header.blockLength();
    checkAvailable(0, getMinBlockLength(decoder), blockLength);
    checkAvailable(position, blockLength, frame.capacity());
    decoder.wrap(frame, position, blockLength, header.version());
    dataEnd = position + blockLength;
    return decoder;
  }

  private int getMinBlockLength(MessageDecoderFlyweight decoder) {
    if (header.version() == OLDEST_VERSION) {
      return getOldestBlockLength(decoder);
    }
    if (decoder.sbeTemplateId() == ReportDecoder.TEMPLATE_ID
        && header.version() < ReportDecoder.detachedLaneMaskSinceVersion()) {
      return ReportDecoder.detachedLaneMaskEncodingOffset();
    }
    return decoder.sbeTemplateId() == ReplicaStatusDecoder.TEMPLATE_ID
            && header.version() < ReplicaStatusDecoder.formerEpochSinceVersion()
        ? ReplicaStatusDecoder.formerEpochEncodingOffset()
        : decoder.sbeBlockLength();
  }

  /** Each message with appended fields has a case, with the offset of the first of them. */
  private static int getOldestBlockLength(MessageDecoderFlyweight decoder) {
    return switch (decoder.sbeTemplateId()) {
      case ReplicaStatusDecoder.TEMPLATE_ID -> ReplicaStatusDecoder.restoreIdEncodingOffset();
      case ElectionRequestDecoder.TEMPLATE_ID -> ElectionRequestDecoder.restoreIdEncodingOffset();
      case ReportDecoder.TEMPLATE_ID -> ReportDecoder.gatewayMasksEncodingOffset();
      case VoteDecoder.TEMPLATE_ID -> VoteDecoder.appliedStepEncodingOffset();
      case JoinDecoder.TEMPLATE_ID -> JoinDecoder.restoreIdEncodingOffset();
      case SnapshotChunkDecoder.TEMPLATE_ID -> SnapshotChunkDecoder.finalBlockIndexEncodingOffset();
      case PollReportDecoder.TEMPLATE_ID -> PollReportDecoder.dueFirmsEncodingOffset();
      default -> decoder.sbeBlockLength();
    };
  }

  /** Moves to the next variable-length field, which the methods below read. */
  public void beginData() {
    checkAvailable(dataEnd, Integer.BYTES, frame.capacity());
    int length = frame.getInt(dataEnd, LITTLE_ENDIAN);
    position = dataEnd + Integer.BYTES;
    checkAvailable(position, length, frame.capacity());
    dataEnd = position + length;
  }

  private int getRemainingDataBytes() {
    return dataEnd - position;
  }

  List<EpochHistory.Entry> readHistoryEntries() {
    return EpochHistory.decodeEntries(frame, position, getRemainingDataBytes());
  }

  public List<Long> readLongs() {
    return IntStream.range(0, getRemainingDataBytes() / Long.BYTES)
        .mapToObj(index -> frame.getLong(position + index * Long.BYTES, LITTLE_ENDIAN))
        .toList();
  }

  public byte[] readBytes() {
    var bytes = new byte[getRemainingDataBytes()];
    frame.getBytes(position, bytes);
    return bytes;
  }

  /** Adds the field's bytes to the message that {@code writer} has begun. */
  public void copyData(MessageWriter writer) {
    writer.addBytes(frame, position, getRemainingDataBytes());
  }

  /**
   * Returns the next block, whose checksum and hashes are valid, or null at the end of the field.
   */
  public @Nullable BlockHeader readBlock() {
    if (position == dataEnd) {
      return null;
    }
    BlockHeader block = validator.validate(frame, position, getRemainingDataBytes());
    if (!validator.isHashValid(block)) {
      throw new MalformedDataException(
          "the hashes of block " + block.getBlockIndex() + " do not match its content");
    }
    position += block.getLength();
    return block;
  }

  /** Points {@code decoder} at the message, and returns its control. */
  public ControlStep readControl(ControlRequestDecoder decoder) {
    readFields(decoder);
    ControlStep control =
        ControlStep.decode(decoder.header(), decoder.targetId(), decoder.priceQuantity());
    if (control == null) {
      throw new MalformedDataException("control request has an unknown kind or firm");
    }
    return control;
  }

  /** Sends a copy of the message, unless {@code connection} has no capacity for it. */
  public void tryForward(Connection connection) {
    var unused = connection.send(frame, 0, dataEnd);
  }

  public static ReplicaState toReplicaState(short value) {
    if (value > ReplicaState.SYNCED.value()) {
      throw new MalformedDataException("message has the unknown replica state " + value);
    }
    return ReplicaState.get(value);
  }

  /** Returns the exception for a message that its sender's role may not send. */
  public MalformedDataException createUnexpectedMessageException() {
    return new MalformedDataException("unexpected message with template id " + header.templateId());
  }

  private static void checkAvailable(int offset, int length, int endOffset) {
    if (length < 0 || length > endOffset - offset) {
      throw new MalformedDataException(
          "message field of " + length + " bytes at offset " + offset + " exceeds " + endOffset);
    }
  }
}
