package dev.novara.protocol.ingress;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.MalformedDataException;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.lane.EventWords;
import org.agrona.DirectBuffer;

/**
 * The messages of the link. A frame holds whole messages. Each is a header of two little-endian
 * words, and a body.
 *
 * <pre>
 * word 0  bits 0-7 type, 16-31 firm, 32-63 bytes of the body
 * word 1  key: a token, a session id or an epoch
 * </pre>
 */
public final class IngressMessages {
  /** Key: session id. Body: token, client id, disconnect timeout in ns. */
  public static final int BIND = 1;

  /** Key: token. Body: request records. */
  public static final int REQUESTS = 2;

  /** Key: session id. */
  public static final int RELEASE = 3;

  /**
   * Body: one bit for each firm whose client has polled, up to the last word that is not 0. From
   * protocol version 2 on it is empty, and follows the {@link #POLLS} of a report. Key: the bits of
   * the gateway's {@link GatewayFault}s.
   */
  public static final int LIVE_FIRMS = 4;

  /**
   * Key: token. Body: one gateway record, of any length up to {@link
   * GatewayRecords#MAX_RECORD_BYTES}.
   */
  public static final int RECORD = 5;

  /**
   * As {@link #BIND}, for a session that may write gateway records. From protocol version 2 on, the
   * code of a {@link BindMode} follows.
   */
  public static final int BIND_WRITER = 6;

  /** Key: the timeout that the clients have named. Body: words of {@link #packPoll}. */
  public static final int POLLS = 7;

  /** Key: session id. Body: client id, token, fence step. It goes to every sequencer. */
  public static final int RESERVE = 8;

  /** Key: the session id of a {@link #RESERVE}. */
  public static final int END_RESERVATION = 9;

  /** Key: token. Body: one request record, and its deadline on the clock of {@link #STATUS}. */
  public static final int TIMED_REQUEST = 10;

  /** A {@link DueCancel} that the gateway has received. It precedes each bind of its firm. */
  public static final int DUE_CANCEL_REPORT = 11;

  /** Key: the code of the gateway's tick size. It precedes the link's binds. */
  public static final int TICK_SIZE = 15;

  /**
   * Key: the epoch that the sender serves, or 0, and in the high half the low half of its
   * incarnation's id, or 0. Body: its final step, and from protocol version 2 on its clock in ns.
   */
  public static final int STATUS = 16;

  /** Key: session id. Body: token, fence step. */
  public static final int BOUND = 17;

  /** Key: session id. Body: {@link UnbindCause} code, challenge or 0. */
  public static final int UNBOUND = 18;

  /** Key: session id. Body: response records. */
  public static final int RESPONSES = 19;

  /** Key: session id. Body: records of {@link EventWords}. */
  public static final int EVENTS = 20;

  /** Key: session id. Body: the bytes of gateway records that have left the session's window. */
  public static final int RECORD_CREDIT = 21;

  /**
   * Key: one bit for each network lane of the sequencer. It starts a link of protocol version 2.
   */
  public static final int NETWORK_LANES = 22;

  /** A {@link DueCancel}, which the gateway reports to each leader until its end. */
  public static final int DUE_CANCEL = 23;

  /** A {@link DueCancel} that no registration needs any more. */
  public static final int END_DUE_CANCEL = 24;

  /** The bytes of a session's gateway records, with their headers, that may await a credit. */
  public static final int RECORD_WINDOW_BYTES = 16 << 10;

  public static final int HEADER_BYTES = 2 * Long.BYTES;
  public static final int MAX_FRAME_BYTES = 64 << 10;
  public static final int MAX_OPEN_REQUESTS = 1024;

  /** The words of {@code StepBatch}, with the slack in ns in bits 32-62 of the header. */
  public static final int REQUEST_BYTES = 4 * Long.BYTES;

  /** The result of {@link #packResult}, and the detail. Both are 0 for BUSY. */
  public static final int RESPONSE_BYTES = 2 * Long.BYTES;

  public static final int EVENT_BYTES = EventWords.WORD_COUNT * Long.BYTES;
  public static final int FIRM_SET_WORDS = Limits.MAX_FIRMS / Long.SIZE;

  /** Receives the messages of a frame. Their bodies have a valid length for their type. */
  @FunctionalInterface
  public interface Handler {
    void onMessage(int type, int firm, long key, DirectBuffer buffer, int offset, int length);
  }

  private IngressMessages() {}

  /**
   * Passes each message of a frame to {@code handler}.
   *
   * @throws MalformedDataException at the first message that is not valid
   */
  public static void readFrame(DirectBuffer buffer, int offset, int length, Handler handler) {
    for (int position = offset, end = offset + length; position < end; ) {
      if (end - position < HEADER_BYTES) {
        throw new MalformedDataException("a frame ends within a message header");
      }
      long header = getWord(buffer, position, 0);
      int type = (int) header & 0xFFFF;
      int firm = (int) header >>> 16;
      int bodyBytes = (int) (header >>> Integer.SIZE);
      int bodyOffset = position + HEADER_BYTES;
      if (firm >= Limits.MAX_FIRMS
          || bodyBytes < 0
          || bodyBytes > end - bodyOffset
          || !isValidLength(type, bodyBytes)) {
        throw new MalformedDataException(
            "invalid message: type %d, firm %d, %d bytes".formatted(type, firm, bodyBytes));
      }
      handler.onMessage(type, firm, getWord(buffer, position, 1), buffer, bodyOffset, bodyBytes);
      position = bodyOffset + bodyBytes;
    }
  }

  /** Returns word {@code index} of the body or record at {@code offset}. */
  public static long getWord(DirectBuffer buffer, int offset, int index) {
    return buffer.getLong(offset + index * Long.BYTES, LITTLE_ENDIAN);
  }

  /** Returns the epoch within which {@code token} is valid. */
  public static int getEpoch(long token) {
    return (int) (token >>> Integer.SIZE);
  }

  /** Returns a request's first word. A {@code slackNanos} of 0 asks for the default. */
  public static long packRequestHeader(long stepHeader, int slackNanos) {
    return (stepHeader & 0xFFFFFF) | (long) slackNanos << Integer.SIZE;
  }

  public static int unpackSlackNanos(long requestHeader) {
    return (int) (requestHeader >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  /** Returns a word of {@link #POLLS}, which has the silence in microseconds. */
  public static long packPoll(int firm, long silentNanos) {
    return ((silentNanos / 1000) << Short.SIZE) | firm;
  }

  public static int unpackPollFirm(long poll) {
    int firm = (int) poll & 0xFFFF;
    if (firm >= Limits.MAX_FIRMS) {
      throw new MalformedDataException("a poll names firm " + firm);
    }
    return firm;
  }

  public static long unpackPollSilentNanos(long poll) {
    return (poll >>> Short.SIZE) * 1000;
  }

  /** Returns a response's first word. */
  public static long packResult(long step, int resultCode) {
    return step << Byte.SIZE | resultCode;
  }

  public static long unpackStep(long result) {
    return result >>> Byte.SIZE;
  }

  /** Returns 0 for BUSY. */
  public static int unpackResultCode(long result) {
    return (int) result & 0xFF;
  }

  private static boolean isValidLength(int type, int bodyBytes) {
    return switch (type) {
      case BIND, RESERVE -> bodyBytes == 3 * Long.BYTES;
      case BIND_WRITER -> bodyBytes == 3 * Long.BYTES || bodyBytes == 4 * Long.BYTES;
      case POLLS -> bodyBytes > 0 && bodyBytes % Long.BYTES == 0;
      case REQUESTS -> bodyBytes > 0 && bodyBytes % REQUEST_BYTES == 0;
      case RELEASE, END_RESERVATION, TICK_SIZE, NETWORK_LANES -> bodyBytes == 0;
      case LIVE_FIRMS -> bodyBytes % Long.BYTES == 0 && bodyBytes <= FIRM_SET_WORDS * Long.BYTES;
      case RECORD -> bodyBytes > 0 && bodyBytes <= GatewayRecords.MAX_RECORD_BYTES;
      case TIMED_REQUEST -> bodyBytes == REQUEST_BYTES + Long.BYTES;
      case STATUS -> bodyBytes == Long.BYTES || bodyBytes == 2 * Long.BYTES;
      case RECORD_CREDIT, DUE_CANCEL_REPORT, DUE_CANCEL, END_DUE_CANCEL -> bodyBytes == Long.BYTES;
      case BOUND, UNBOUND -> bodyBytes == 2 * Long.BYTES;
      case RESPONSES -> bodyBytes > 0 && bodyBytes % RESPONSE_BYTES == 0;
      case EVENTS -> bodyBytes > 0 && bodyBytes % EVENT_BYTES == 0;
      default -> false;
    };
  }
}
