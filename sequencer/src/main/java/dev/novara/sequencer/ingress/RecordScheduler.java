package dev.novara.sequencer.ingress;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.novara.protocol.Limits;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.ingress.IngressMessages;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves gateway records from the firms' windows to the shard's queue of the {@link RecordExchange}.
 * While that is full, the firms take turns of one record.
 */
final class RecordScheduler {
  private static final int CREDIT_BYTES = IngressMessages.RECORD_WINDOW_BYTES / 4;

  private final ByteQueue output;
  private final IngressCounters counters;
  private final ArrayDeque<FirmSession> readySessions = new ArrayDeque<>(Limits.MAX_FIRMS);
  private final UnsafeBuffer record =
      new UnsafeBuffer(new byte[GatewayRecords.HEADER_BYTES + GatewayRecords.MAX_RECORD_BYTES]);

  RecordScheduler(ByteQueue output, IngressCounters counters) {
    this.output = output;
    this.counters = counters;
  }

  boolean hasRecords() {
    return !readySessions.isEmpty();
  }

  /**
   * Returns false if the session may write no record, or the record exceeds its window or the
   * shard's share of a block.
   */
  boolean tryAdd(FirmSession session, DirectBuffer buffer, int offset, int length) {
    int byteCount = GatewayRecords.HEADER_BYTES + length;
    record.putInt(0, GatewayRecords.packHeader(session.firm, length), LITTLE_ENDIAN);
    record.putBytes(GatewayRecords.HEADER_BYTES, buffer, offset, length);
    if (!session.writesRecords
        || byteCount > output.getCapacity()
        || !session.records.tryAdd(record, byteCount)) {
      return false;
    }
    if (!session.hasRecordTurn) {
      session.hasRecordTurn = true;
      readySessions.add(session);
    }
    return true;
  }

  /** Returns the count of records that it has passed on. */
  int forwardRecords() {
    int count = 0;
    for (FirmSession session; (session = readySessions.peek()) != null; count++) {
      if (session.records.getSize() > 0 && !tryForward(session)) {
        break;
      }
      readySessions.remove();
      session.hasRecordTurn = session.records.getSize() > 0;
      if (session.hasRecordTurn) {
        readySessions.add(session);
      }
    }
    return count;
  }

  private boolean tryForward(FirmSession session) {
    session.records.copyFirst(record, 0, GatewayRecords.HEADER_BYTES);
    int byteCount =
        GatewayRecords.HEADER_BYTES + GatewayRecords.unpackLength(record.getInt(0, LITTLE_ENDIAN));
    session.records.copyFirst(record, 0, byteCount);
    if (!output.tryAdd(record, byteCount)) {
      return false;
    }
    session.records.removeFirst(byteCount);
    counters.recordBytes.getAndAddRelease(byteCount);
    session.creditBytes += byteCount;
    if (session.creditBytes >= CREDIT_BYTES && session.link != null) {
      session
          .link
          .getWriter()
          .beginMessage(IngressMessages.RECORD_CREDIT, session.firm, session.sessionId, Long.BYTES)
          .putWord(session.creditBytes);
      session.creditBytes = 0;
    }
    return true;
  }
}
