package dev.novara.protocol.certificate;

import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.UnsupportedVersionException;
import dev.novara.protocol.block.BlockHash;
import dev.novara.protocol.feed.FeedMessages;
import java.nio.ByteBuffer;

/**
 * What a vote asserts: the signer has flushed this block, knows it to be final, and the block holds
 * this request as {@code step}, or that step filled this resting order. It names no other request
 * or firm. Fields that {@code type} does not use are 0.
 *
 * @param timeMicros the step's UTC time, or {@code StepBatch.NO_TIME}
 * @param isMakerFill if true, {@code firm}, {@code clientOrderId} and the side in {@code flags} are
 *     the resting order's, {@code price} and {@code quantity} the trade's, and {@code type} is 0
 */
public record StepStatement(
    long clusterId,
    int epoch,
    long blockIndex,
    BlockHash blockHash,
    long step,
    int firm,
    int type,
    int flags,
    long clientOrderId,
    long targetOrderId,
    int price,
    int quantity,
    long timeMicros,
    boolean isMakerFill) {
  static final int MAX_BYTES = 109;

  private static final int VERSION_1_BYTES = 100;

  /** The ASCII bytes NOVACERT, which also separate these signatures from any other use of a key. */
  private static final long MAGIC = 0x5452_4543_4156_4F4EL;

  private static final int VERSION = 2;

  static StepStatement decode(ByteBuffer buffer) {
    if (buffer.getLong() != MAGIC) {
      throw new MalformedDataException("the data is not a Novara certificate");
    }
    int version = buffer.getInt();
    if (version < 1 || version > VERSION) {
      throw new UnsupportedVersionException("certificate", version, VERSION);
    }
    var statement =
        new StepStatement(
            buffer.getLong(),
            buffer.getInt(),
            buffer.getLong(),
            new BlockHash(
                getHashWord(buffer), getHashWord(buffer), getHashWord(buffer), getHashWord(buffer)),
            buffer.getLong(),
            buffer.getChar(),
            Byte.toUnsignedInt(buffer.get()),
            Byte.toUnsignedInt(buffer.get()),
            buffer.getLong(),
            buffer.getLong(),
            buffer.getInt(),
            buffer.getInt(),
            version == 1 ? StepBatch.NO_TIME : buffer.getLong(),
            version > 1 && decodeFlag(buffer.get()));
    if (statement.getVersion() != version) {
      throw new MalformedDataException("a certificate of version 2 has neither a time nor a fill");
    }
    return statement;
  }

  /** Creates the statement of a request that has no time. */
  public StepStatement(
      long clusterId,
      int epoch,
      long blockIndex,
      BlockHash blockHash,
      long step,
      int firm,
      int type,
      int flags,
      long clientOrderId,
      long targetOrderId,
      int price,
      int quantity) {
    this(
        clusterId,
        epoch,
        blockIndex,
        blockHash,
        step,
        firm,
        type,
        flags,
        clientOrderId,
        targetOrderId,
        price,
        quantity,
        StepBatch.NO_TIME,
        false);
  }

  public StepStatement {
    // Otherwise two statements would have one encoding, and so one signature.
    if (firm >>> 16 != 0 || type >>> 8 != 0 || flags >>> 8 != 0) {
      throw new IllegalArgumentException(
          "out of range: firm " + firm + ", type " + type + ", flags " + flags);
    }
  }

  /** Returns the bytes that a replica signs. */
  byte[] encode() {
    byte[] bytes = new byte[getVersion() == 1 ? VERSION_1_BYTES : MAX_BYTES];
    ByteBuffer buffer =
        FeedMessages.wrapBytes(bytes)
            .putLong(MAGIC)
            .putInt(getVersion())
            .putLong(clusterId)
            .putInt(epoch)
            .putLong(blockIndex)
            .putLong(Long.reverseBytes(blockHash.word0()))
            .putLong(Long.reverseBytes(blockHash.word1()))
            .putLong(Long.reverseBytes(blockHash.word2()))
            .putLong(Long.reverseBytes(blockHash.word3()))
            .putLong(step)
            .putChar((char) firm)
            .put((byte) type)
            .put((byte) flags)
            .putLong(clientOrderId)
            .putLong(targetOrderId)
            .putInt(price)
            .putInt(quantity);
    if (getVersion() > 1) {
      buffer.putLong(timeMicros).put((byte) (isMakerFill ? 1 : 0));
    }
    return bytes;
  }

  /** A statement has one encoding: the oldest that can hold it. */
  private int getVersion() {
    return timeMicros == StepBatch.NO_TIME && !isMakerFill ? 1 : VERSION;
  }

  private static boolean decodeFlag(byte value) {
    if (value != 0 && value != 1) {
      throw new MalformedDataException("certificate has the undefined subject " + value);
    }
    return value == 1;
  }

  private static long getHashWord(ByteBuffer buffer) {
    return Long.reverseBytes(buffer.getLong());
  }
}
