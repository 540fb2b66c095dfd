package dev.novara.gateway.cache;

import dev.novara.gateway.orders.CancelCause;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.ControlKind;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One firm's state after its last final commit, and the queue of steps that it has not reported.
 */
public final class FirmCache implements Store.FinalState {
  /** From another program's request on, its orders are queued for this many steps and events. */
  public static final int MAX_FOREIGN_PART_COUNT = 10_000;

  /** The counter of the {@link #getForeignOrderStep} at which the stored orders were complete. */
  public static final String FOREIGN_ORDER_STEP_NAME = "foreign_order_step";

  private static final System.Logger LOGGER = System.getLogger(FirmCache.class.getName());

  /** Its table is deleted first, so an interrupted deletion leaves a firm without state. */
  private static final Key SUMMARY_KEY = new Key(Byte.MIN_VALUE, 0L);

  private static final Key FAILURE_KEY = new Key(-3, 0L);

  /** Release 0.6.0 ignores this key, but would refuse another field of the summary. */
  private static final Key LAST_UNFILTERED_STEP_KEY = new Key(-4, 0L);

  private static final Key FOREIGN_PART_COUNT_KEY = new Key(-5, 0L);
  private static final int RECORD_TABLE = -2;
  private static final int STEP_TABLE = -1;

  /** What the firm's records and steps imply, besides its tables. */
  private static final class Summary {
    long commitCount;

    /** The count of the stored records of a commit whose last record has not followed. */
    long partialRecordCount;

    long firstStepIndex;
    long endStepIndex;

    /** The highest id that an order of a FIX session can have. */
    long lastRequestId;

    /** See {@link FirmCache#getForeignOrderStep}. */
    long foreignOrderStep;

    long disconnectTimeoutNanos = -1;

    /** Whether the next registration step ends a cancel on disconnect, and so is no bind. */
    boolean isRegistrationEnding;

    /** Whether a record has followed the last bind, which is then that of a FIX session. */
    boolean isBoundForFix;

    /** Whether {@link #MAX_FOREIGN_PART_COUNT} has been exceeded since the last commit. */
    boolean hasOtherSender;
  }

  private final int firm;
  private final WriteBuffer buffer;
  private final Summary summary;
  private @Nullable String failure;

  /** The step of the first queued entry, or 0 if it is unknown. */
  private long firstQueuedStep;

  private long otherBindStep;

  /** No omission of other programs' orders precedes a queued step up to this one. */
  private long lastUnfilteredStep;

  /** The steps and events from another program's first request after the last commit on. */
  private long foreignPartCount;

  /** When this process applied the last commit that accepted a Logon, or null. */
  private @Nullable Long logonNanos;

  FirmCache(int firm, WriteBuffer buffer) {
    this.firm = firm;
    this.buffer = buffer;
    summary =
        Objects.requireNonNullElseGet(
            buffer.findValue(firm, SUMMARY_KEY, Summary.class), Summary::new);
    failure = buffer.findValue(firm, FAILURE_KEY, String.class);
    foreignPartCount =
        Objects.requireNonNullElse(buffer.findValue(firm, FOREIGN_PART_COUNT_KEY, Long.class), 0L);
    lastUnfilteredStep =
        Objects.requireNonNullElse(
            buffer.findValue(firm, LAST_UNFILTERED_STEP_KEY, Long.class), 0L);
  }

  /** Returns why the firm's state ends before one of its records, or null. */
  public @Nullable String findFailure() {
    return failure;
  }

  /** The caller must pass no further record or step. */
  void setFailure(String reason) {
    failure = reason;
    buffer.putValue(firm, FAILURE_KEY, reason);
  }

  public long getCommitCount() {
    return summary.commitCount;
  }

  /**
   * Returns the last bind of a program other than a FIX gateway that this process has read, or 0.
   */
  public long getOtherBindStep() {
    return otherBindStep;
  }

  /**
   * Returns the timeout of the firm's registration for cancel on disconnect, 0 without one, or -1
   * if no cached step has set it.
   */
  public long getDisconnectTimeoutNanos() {
    return summary.disconnectTimeoutNanos;
  }

  /** Returns whether the queue omits other programs' orders until the next commit. */
  public boolean isOmittingForeignOrders() {
    return summary.commitCount == 0 || summary.hasOtherSender;
  }

  /** Returns the last step up to which the queue has omitted other programs' orders. */
  public long getForeignOrderStep() {
    return summary.foreignOrderStep;
  }

  /**
   * Returns whether the state of other programs' orders is known before the queued {@code step}.
   */
  public boolean areForeignOrdersKnown(long step) {
    return step <= lastUnfilteredStep
        || (!isOmittingForeignOrders() && step > summary.foreignOrderStep);
  }

  /** Returns whether it has applied a commit that accepted a Logon after {@code nanos}. */
  public boolean hasLogonSince(long nanos) {
    return logonNanos != null && logonNanos - nanos > 0;
  }

  void recordLogon(long nowNanos) {
    logonNanos = nowNanos;
  }

  public long getFirstStepIndex() {
    return summary.firstStepIndex;
  }

  public long getEndStepIndex() {
    return summary.endStepIndex;
  }

  public FinalStep getStep(long index) {
    return Objects.requireNonNull(
        buffer.findValue(firm, new Key(STEP_TABLE, index), FinalStep.class));
  }

  @Override
  public byte @Nullable [] findBytes(Key key) {
    return summary.commitCount == 0 ? null : buffer.findBytes(firm, key);
  }

  @Override
  public SortedMap<Long, byte[]> listEntries(Table table) {
    return summary.commitCount == 0 ? new TreeMap<>() : buffer.listEntries(firm, table.getCode());
  }

  @Override
  public Store.Page listPage(Table table, long firstNumber, int maxCount) {
    return summary.commitCount == 0
        ? new Store.Page(new TreeMap<>(), 0)
        : buffer.listPage(firm, table.getCode(), firstNumber, maxCount);
  }

  /**
   * Takes a gateway record of {@code step}, and returns the commit that it completes, if any.
   * {@code decoder} gets all records of that commit.
   */
  public @Nullable Commit addRecord(
      long step, byte[] record, Function<List<byte[]>, Commit> decoder) {
    if (!CommitCodec.isCommitRecord(record)) {
      return null;
    }
    summary.isBoundForFix = true;
    if (CommitCodec.isFirstRecord(record)) {
      // The binding that wrote them has ended within its commit.
      removePartialRecords();
    }
    Commit commit = null;
    boolean hasFirstRecord = CommitCodec.isFirstRecord(record) || summary.partialRecordCount > 0;
    if (hasFirstRecord && CommitCodec.isLastRecord(record)) {
      List<byte[]> records = removePartialRecords();
      records.add(record);
      commit = decoder.apply(records);
      applyCommit(step, commit);
    } else if (hasFirstRecord) {
      buffer.putValue(firm, new Key(RECORD_TABLE, summary.partialRecordCount++), record);
    }
    buffer.putValue(firm, SUMMARY_KEY, summary);
    return commit;
  }

  /** Takes the firm's next step, and queues what a FIX session must report of it. */
  public void addStep(FinalStep step) {
    trackBinding(step);
    FinalStep.Result result = step.result;
    step.isFixRequest = result != null && summary.isBoundForFix;
    if (result != null && step.isFixRequest) {
      summary.lastRequestId = Math.max(summary.lastRequestId, result.id());
    }
    if (!isOmittingForeignOrders()
        && (foreignPartCount > 0 || (result != null && !step.isFixRequest))) {
      setForeignPartCount(foreignPartCount + step.getPartCount());
      if (foreignPartCount > MAX_FOREIGN_PART_COUNT) {
        startOmission(step.step);
      }
    }
    if (summary.hasOtherSender) {
      // A binary client can cause millions of steps a second, which are reported to that client.
      step.removeOrdersAbove(summary.lastRequestId);
    }
    if (step.control == ControlKind.RESET_IDS) {
      summary.lastRequestId = 0;
    }
    if (summary.commitCount > 0 && !step.isEmpty()) {
      var key = new Key(STEP_TABLE, summary.endStepIndex++);
      buffer.putValue(firm, key, step.events.hasPages() ? new WriteBuffer.LargeValue(step) : step);
    }
    buffer.putValue(firm, SUMMARY_KEY, summary);
  }

  private void setForeignPartCount(long count) {
    if (count != foreignPartCount) {
      foreignPartCount = count;
      buffer.putValue(firm, FOREIGN_PART_COUNT_KEY, count);
    }
  }

  private void startOmission(long step) {
    LOGGER.log(
        Level.WARNING,
        "firm %d gets no FIX reports of other programs' orders from step %d to its next Logon"
            .formatted(firm, step));
    summary.hasOtherSender = true;
    Long queriedStep =
        new Store(this).findValue(Table.COUNTER, FOREIGN_ORDER_STEP_NAME, Long.class);
    if (queriedStep != null && queriedStep >= summary.foreignOrderStep) {
      lastUnfilteredStep = step - 1;
      buffer.putValue(firm, LAST_UNFILTERED_STEP_KEY, lastUnfilteredStep);
    }
  }

  private void trackBinding(FinalStep step) {
    if (step.disconnectTimeoutNanos >= 0) {
      summary.disconnectTimeoutNanos = step.disconnectTimeoutNanos;
      if (!summary.isRegistrationEnding) {
        summary.isBoundForFix = false;
        if (!step.isGatewayBind) {
          otherBindStep = step.step;
          step.disconnectTimeoutNanos = 0;
        }
      }
      summary.isRegistrationEnding = false;
    } else if (step.cancelCause == CancelCause.CANCEL_ON_DISCONNECT) {
      summary.isRegistrationEnding = true;
    }
  }

  private List<byte[]> removePartialRecords() {
    List<byte[]> records = new ArrayList<>();
    for (long index = 0; index < summary.partialRecordCount; index++) {
      var key = new Key(RECORD_TABLE, index);
      records.add(Objects.requireNonNull(buffer.findBytes(firm, key)));
      buffer.deleteValue(firm, key);
    }
    summary.partialRecordCount = 0;
    return records;
  }

  /** Leaves the firm without a session, so that its next commit has the index 0. */
  void discardState() {
    buffer.deleteOwner(firm);
    summary.partialRecordCount = 0;
    summary.commitCount = 0;
    summary.firstStepIndex = summary.endStepIndex;
    firstQueuedStep = 0;
    lastUnfilteredStep = 0;
  }

  private void applyCommit(long step, Commit commit) {
    if (commit.index() == 0) {
      discardState();
    } else if (summary.commitCount == 0) {
      LOGGER.log(Level.DEBUG, "skipping a commit of firm {0}, whose earlier ones are lost", firm);
      return;
    } else if (commit.index() != summary.commitCount) {
      throw new IllegalStateException(
          "step %d has commit %d of firm %d, but expected %d"
              .formatted(step, commit.index(), firm, summary.commitCount));
    }
    if (isOmittingForeignOrders()) {
      // A record precedes the results of its step.
      summary.foreignOrderStep = step - 1;
      summary.hasOtherSender = false;
    }
    setForeignPartCount(0);
    summary.commitCount++;
    summary.lastRequestId = Math.max(summary.lastRequestId, commit.lastRequestId());
    commit.changes().forEach(this::applyChange);
    removeSteps(commit.reportedStep());
  }

  private void applyChange(Key key, byte[] value) {
    if (value.length == 0 && key.tableCode() == Table.PENDING_REQUEST.getCode()) {
      buffer.deleteUniqueValue(firm, key);
    } else {
      buffer.putValue(firm, key, value);
    }
  }

  private void removeSteps(long lastStep) {
    while (summary.firstStepIndex < summary.endStepIndex) {
      if (firstQueuedStep == 0) {
        firstQueuedStep = getStep(summary.firstStepIndex).step;
      }
      if (firstQueuedStep > lastStep) {
        return;
      }
      buffer.deleteUniqueValue(firm, new Key(STEP_TABLE, summary.firstStepIndex++));
      firstQueuedStep = 0;
    }
  }
}
