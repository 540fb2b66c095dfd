package dev.novara.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.novara.gateway.link.FirmBinding;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.NovaraException;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Converts between a {@link Commit} and its gateway records. One thread uses it.
 *
 * <pre>
 * record:  0  stream    1  format version    2  flags: 1 first, 2 last    3  part of the body
 * body:    int byte count, and then as raw DEFLATE with the dictionary below:
 *          long index, writerId, reportedStep, lastRequestId, and the changes
 * change:  byte table code, short name bytes or -1, UTF-8 name or long, int value bytes, value
 * </pre>
 *
 * Numbers are big-endian. A reader skips the records of a stream that it does not know.
 */
public final class CommitCodec {

  private static final byte ORDER_ENTRY_STREAM = 0;
  private static final byte FORMAT_VERSION = 1;
  private static final int VERSION_OFFSET = 1;
  private static final int FLAGS_OFFSET = 2;
  private static final int HEADER_BYTES = 3;
  private static final int FIRST_FLAG = 1;
  private static final int LAST_FLAG = 2;
  private static final short NUMBER_NAME = -1;
  private static final int MAX_CHANGE_OVERHEAD_BYTES = 1 + Short.BYTES + Long.BYTES + Integer.BYTES;

  /** DEFLATE expands no input by more than this. */
  private static final int MAX_COMPRESSION_RATIO = 1032;

  /** The text that most commits have. It is part of the format, so it must never change. */
  private static final byte[] DICTIONARY =
      """
      first_unconfirmed_indexfirst_stored_indexrequest_time_millisretired_id_count\
      "isCanceled":true,"hasAliases":true}"filledQuantity":,"filledNotional":\
      {"index":,"order":{"orderId":,"bookOrderId":,"clOrdId":"","account":"","side":"1",\
      "timeInForce":"0","price":,"quantity":,"isAccepted":true}"CANCEL""REPLACE"\
      {"command":{"kind":"NEW","clOrdId":"","origClOrdId":"","account":"","symbol":"NOVARA",\
      "side":"2","type":"LIMIT","timeInForce":"0","price":,"quantity":,\
      "preventsSelfTrade":false,"massCancelType":"7","statusRequestId":null,\
      "isPossibleResend":false,"rejection":null},"firm":,"id":,"orderId":,"type":"LIMIT",\
      "bookOrderId":,"previousBookOrderId":,"price":,"quantity":}\
      "8=FIX.4.4\\u00019=\\u000135=8\\u000134=\\u000149=NOVARA\\u000152=20\\u000156=FIRM\
      \\u00016=0\\u000111=\\u000114=0\\u000117=\\u000131=\\u000132=\\u000137=\\u000138=\
      \\u000139=0\\u000140=2\\u000141=\\u000144=\\u000154=1\\u000155=NOVARA\\u000160=20\
      \\u0001150=0\\u0001151=\\u0001198=\\u0001527=\\u0001851=\\u000110=\\u0001"\
      next_idnext_target_numbernext_sender_numberend_unsent_indexfirst_unsent_index\
      applied_stepapplied_part_count"""
          .getBytes(UTF_8);

  private final FixedCodeDeflater deflater = new FixedCodeDeflater(DICTIONARY);
  private final Inflater inflater = new Inflater(true);
  private ByteBuffer plainBuffer = ByteBuffer.allocate(FirmBinding.MAX_RECORD_BYTES);

  /**
   * Returns whether {@code record} is part of a commit.
   *
   * @throws NovaraException if it has an unknown format version
   */
  public static boolean isCommitRecord(byte[] record) {
    if (record.length <= HEADER_BYTES || record[0] != ORDER_ENTRY_STREAM) {
      return false;
    }
    if (record[VERSION_OFFSET] != FORMAT_VERSION) {
      throw new NovaraException(
          "the log has FIX sessions of format version %d, but this gateway reads only %d: upgrade it"
              .formatted(record[VERSION_OFFSET], FORMAT_VERSION));
    }
    return true;
  }

  public static boolean isFirstRecord(byte[] record) {
    return (record[FLAGS_OFFSET] & FIRST_FLAG) != 0;
  }

  public static boolean isLastRecord(byte[] record) {
    return (record[FLAGS_OFFSET] & LAST_FLAG) != 0;
  }

  public List<byte[]> encodeCommit(Commit commit) {
    int byteCount = writePlainBody(commit);
    ByteBuffer body = deflater.deflateBytes(plainBuffer.array(), byteCount);
    List<byte[]> records = new ArrayList<>(1);
    while (body.hasRemaining()) {
      int prefixBytes = HEADER_BYTES + (records.isEmpty() ? Integer.BYTES : 0);
      byte[] record =
          new byte[Math.min(FirmBinding.MAX_RECORD_BYTES, prefixBytes + body.remaining())];
      record[0] = ORDER_ENTRY_STREAM;
      record[VERSION_OFFSET] = FORMAT_VERSION;
      body.get(record, prefixBytes, record.length - prefixBytes);
      records.add(record);
    }
    ByteBuffer.wrap(records.getFirst()).putInt(HEADER_BYTES, byteCount);
    records.getFirst()[FLAGS_OFFSET] |= FIRST_FLAG;
    records.getLast()[FLAGS_OFFSET] |= LAST_FLAG;
    return records;
  }

  /**
   * Decodes all records of one commit.
   *
   * @throws MalformedDataException if they are not a commit
   */
  public Commit decodeCommit(List<byte[]> records) {
    var body = new ByteArrayOutputStream();
    records.forEach(record -> body.write(record, HEADER_BYTES, record.length - HEADER_BYTES));
    try {
      return readPlainBody(inflateBody(ByteBuffer.wrap(body.toByteArray())));
    } catch (DataFormatException | BufferUnderflowException exception) {
      throw new MalformedDataException("a FIX commit in the log is invalid: " + exception);
    }
  }

  private int writePlainBody(Commit commit) {
    plainBuffer.clear();
    plainBuffer.putLong(commit.index()).putLong(commit.writerId());
    plainBuffer.putLong(commit.reportedStep()).putLong(commit.lastRequestId());
    commit.changes().forEach(this::writeChange);
    return plainBuffer.position();
  }

  private void writeChange(Key key, byte[] value) {
    byte[] name = key.name() instanceof String text ? text.getBytes(UTF_8) : null;
    int byteCount = MAX_CHANGE_OVERHEAD_BYTES + (name == null ? 0 : name.length) + value.length;
    if (plainBuffer.remaining() < byteCount) {
      plainBuffer =
          ByteBuffer.allocate(2 * plainBuffer.position() + byteCount).put(plainBuffer.flip());
    }
    plainBuffer.put((byte) key.tableCode());
    if (name == null) {
      plainBuffer.putShort(NUMBER_NAME).putLong((Long) key.name());
    } else {
      plainBuffer.putShort((short) name.length).put(name);
    }
    plainBuffer.putInt(value.length).put(value);
  }

  private ByteBuffer inflateBody(ByteBuffer body) throws DataFormatException {
    int byteCount = body.getInt();
    if (byteCount < 0 || byteCount > (long) MAX_COMPRESSION_RATIO * body.remaining()) {
      throw new DataFormatException("its byte count is " + byteCount);
    }
    inflater.reset();
    inflater.setDictionary(DICTIONARY);
    inflater.setInput(body);
    byte[] bytes = new byte[byteCount];
    if (inflater.inflate(bytes) != byteCount) {
      throw new DataFormatException("it has fewer than " + byteCount + " bytes");
    }
    return ByteBuffer.wrap(bytes);
  }

  private static Commit readPlainBody(ByteBuffer body) throws DataFormatException {
    var commit =
        new Commit(body.getLong(), body.getLong(), body.getLong(), body.getLong(), new HashMap<>());
    while (body.hasRemaining()) {
      int tableCode = body.get();
      if (tableCode < 0) {
        throw new DataFormatException("it has the table code " + tableCode);
      }
      int nameBytes = body.getShort();
      Object name =
          nameBytes == NUMBER_NAME
              ? Long.valueOf(body.getLong())
              : new String(readBytes(body, nameBytes), UTF_8);
      commit.changes().put(new Key(tableCode, name), readBytes(body, body.getInt()));
    }
    return commit;
  }

  private static byte[] readBytes(ByteBuffer body, int byteCount) throws DataFormatException {
    if (byteCount < 0 || byteCount > body.remaining()) {
      throw new DataFormatException("a field has the length " + byteCount);
    }
    byte[] bytes = new byte[byteCount];
    body.get(bytes);
    return bytes;
  }
}
