package dev.novara.simulator;

import dev.novara.protocol.OrderType;
import dev.novara.protocol.StepBatch;
import dev.novara.protocol.block.BlockHeader;
import dev.novara.protocol.block.GatewayRecords;
import dev.novara.protocol.ingress.IngressMessages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Creates the gateway records of one remote firm, and checks them against the final log. A record
 * holds its session's number, its index in that session and its request's id or 0, and then
 * padding.
 */
final class RecordHistory {
  static final int MAX_RECORD_BYTES = 48;
  private static final int MIN_RECORD_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private record Session(long fenceStep, List<byte[]> records) {}

  private final int firm;
  private final FinalLog log;
  private final List<Session> sessions = new ArrayList<>();
  private final GatewayRecords cursor = new GatewayRecords();
  private final Set<Long> loggedIds = new HashSet<>();
  private int windowBytes;

  // The position of the check.
  private long checkedBlockIndex;
  private int loggedSessionIndex;
  private int loggedRecordCount;
  private int totalRecordCount;

  RecordHistory(int firm, FinalLog log) {
    this.firm = firm;
    this.log = log;
    // The blocks of a restored backup have the records of an earlier cluster's sessions.
    checkedBlockIndex = log.getLastBlockIndex();
  }

  void startSession(long fenceStep) {
    sessions.add(new Session(fenceStep, new ArrayList<>()));
    windowBytes = 0;
  }

  void addCredit(int byteCount) {
    windowBytes -= byteCount;
  }

  boolean hasCapacity() {
    return windowBytes + GatewayRecords.HEADER_BYTES + MAX_RECORD_BYTES
        <= IngressMessages.RECORD_WINDOW_BYTES;
  }

  byte[] createRecord(long requestId, RandomGenerator random) {
    List<byte[]> records = sessions.getLast().records;
    byte[] record = new byte[random.nextInt(MIN_RECORD_BYTES, MAX_RECORD_BYTES + 1)];
    random.nextBytes(record);
    ByteBuffer.wrap(record).putInt(sessions.size() - 1).putInt(records.size()).putLong(requestId);
    records.add(record);
    windowBytes += GatewayRecords.HEADER_BYTES + record.length;
    return record;
  }

  /** Returns whether each record of the last session is final. */
  boolean isDrained() {
    checkLog();
    return sessions.getLast().records.size()
        == (loggedSessionIndex == sessions.size() - 1 ? loggedRecordCount : 0);
  }

  /** Checks the blocks that have become final, and returns the count of all final records. */
  int checkLog() {
    while (checkedBlockIndex < log.getLastBlockIndex()) {
      BlockHeader block = log.getBlock(++checkedBlockIndex);
      for (cursor.wrap(block); cursor.tryAdvance(); ) {
        if (cursor.getFirm() == firm) {
          byte[] record = new byte[cursor.getLength()];
          cursor.getBuffer().getBytes(cursor.getOffset(), record);
          checkRecord(block.getFirstStep(), record);
        }
      }
      for (long step = block.getFirstStep(); step <= block.getLastStep(); step++) {
        checkStep(step, log.getStep(step).input());
      }
    }
    return totalRecordCount;
  }

  private void checkRecord(long step, byte[] record) {
    var fields = ByteBuffer.wrap(record);
    int sessionIndex = fields.getInt();
    int recordIndex = fields.getInt();
    if (sessionIndex > loggedSessionIndex) {
      loggedSessionIndex = sessionIndex;
      loggedRecordCount = 0;
    }
    if (sessionIndex != loggedSessionIndex
        || recordIndex != loggedRecordCount++
        || !Arrays.equals(record, sessions.get(sessionIndex).records.get(recordIndex))
        || step <= sessions.get(sessionIndex).fenceStep
        || (sessionIndex + 1 < sessions.size()
            && step > sessions.get(sessionIndex + 1).fenceStep)) {
      throw new Violation(
          Violation.Kind.DIVERGENCE,
          "gateway record %d of session %d of firm %d is out of order at step %d"
              .formatted(recordIndex, sessionIndex, firm, step));
    }
    loggedIds.add(fields.getLong());
    totalRecordCount++;
  }

  private void checkStep(long step, FinalLog.Input input) {
    int type = StepBatch.unpackType(input.header());
    if (StepBatch.unpackFirm(input.header()) == firm
        && type != OrderType.MALFORMED
        && input.clientOrderId() != 0
        && !loggedIds.contains(input.clientOrderId())) {
      throw new Violation(
          Violation.Kind.DIVERGENCE,
          "gateway record of step " + step + " is not final before that step");
    }
  }
}
