package dev.novara.gateway.upgrade;

import dev.novara.gateway.link.FirmBinding;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.owner.SessionContext;
import dev.novara.gateway.store.Commit;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Json;
import dev.novara.gateway.store.Key;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.NovaraException;
import dev.novara.protocol.ingress.BindMode;
import dev.novara.protocol.ingress.UnbindCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one firm of an {@link OldStore} to the log. Its first commit discards the firm's state and
 * marks it as incomplete, and its last removes that mark. After any failure it starts again.
 */
final class FirmImport {
  private static final System.Logger LOGGER = System.getLogger(FirmImport.class.getName());
  private static final Key IMPORTING_KEY = new Key(Table.COUNTER, "is_importing");
  private static final int COMMIT_BYTES = 64 << 10;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many steps, it keeps only those that concern the store's own orders. */
  private static final int MAX_FOREIGN_STEP_COUNT = 20_000;

  private final int firm;
  private final OldStore store;
  private final OldStore.Lane lane;
  private final SessionContext context;
  private final CommitCodec codec;
  private final long lastRequestId;
  private final long appliedStep;

  /** The steps that the store has not reported. */
  private final List<FinalStep> steps = new ArrayList<>();

  private final List<byte[]> partialRecords = new ArrayList<>();
  private @Nullable Attempt attempt;
  private long timeoutNanos;
  private long retryNanos;
  private boolean hasUnknownRequests;
  private boolean isComplete;
  private boolean isInUse;

  FirmImport(
      int firm, OldStore store, OldStore.Lane lane, SessionContext context, CommitCodec codec) {
    this.firm = firm;
    this.store = store;
    this.lane = lane;
    this.context = context;
    this.codec = codec;
    Map<String, Long> counters = store.readCounters(firm);
    lastRequestId = counters.getOrDefault("next_id", 0L);
    appliedStep = counters.getOrDefault("applied_step", 0L);
    retryNanos = context.clock().nanoTime();
  }

  long getAppliedStep() {
    return appliedStep;
  }

  /** Returns whether the final log has a whole state of the firm, which need not be the store's. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether another program's session has refused its last bind. */
  boolean isInUse() {
    return isInUse;
  }

  /** Sets the firm's registration for cancel on disconnect, which its binds must keep. */
  void setTimeoutNanos(long loggedNanos) {
    timeoutNanos = loggedNanos;
  }

  void addStep(FinalStep step) {
    if (isComplete || step.step < appliedStep) {
      return;
    }
    hasUnknownRequests |= step.result != null && step.result.id() > lastRequestId;
    // Another gateway has reported the orders of a lane that this one had released.
    if (lane.isReleased() || steps.size() >= MAX_FOREIGN_STEP_COUNT) {
      step.removeOrdersAbove(lastRequestId);
    }
    if (!step.isEmpty()) {
      steps.add(step);
    }
  }

  void addRecord(long step, byte[] record) {
    if (isComplete || !CommitCodec.isCommitRecord(record)) {
      return;
    }
    if (CommitCodec.isFirstRecord(record)) {
      partialRecords.clear();
    }
    partialRecords.add(record);
    if (CommitCodec.isLastRecord(record)) {
      handleCommit(step, codec.decodeCommit(partialRecords));
    }
  }

  /** Returns a work count. It has all steps and records through {@code completeStep}. */
  int poll(long completeStep) {
    if (attempt == null
        && !isComplete
        && context.clock().nanoTime() - retryNanos >= 0
        && context.link().hasSequencer(firm)) {
      attempt = new Attempt();
    }
    return attempt != null && completeStep >= attempt.fenceStep ? attempt.sendRecords() : 0;
  }

  private void handleCommit(long step, Commit commit) {
    byte[] flag = commit.changes().get(IMPORTING_KEY);
    isComplete = flag == null ? commit.index() == 0 : Json.decodeValue(flag, Long.class) == 0;
    if (isComplete && commit.index() == 0) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "skipping firm " + firm + " of the store: it has already logged on at another gateway");
    }
    if (isComplete) {
      steps.clear();
      if (attempt != null) {
        attempt.binding.close();
      }
      attempt = null;
    } else if (attempt != null && commit.index() == 0 && commit.writerId() == attempt.writerId) {
      attempt.startValues(step);
    }
  }

  private final class Attempt implements FirmBinding.Listener {
    final long writerId = context.idGenerator().getAsLong();
    final FirmBinding binding =
        context.link().bind(firm, writerId, timeoutNanos, BindMode.TAKE_OVER, this);
    final Queue<byte[]> records = new ArrayDeque<>();
    final Queue<Iterator<Map.Entry<Key, byte[]>>> sources = new ArrayDeque<>();
    long fenceStep = Long.MAX_VALUE;
    long commitCount;

    /** The caches queue the firm's steps from {@code firstStep} on, which has the first commit. */
    void startValues(long firstStep) {
      sources.add(store.readValues(firm));
      sources.add(
          List.copyOf(steps).stream()
              .filter(step -> step.step < firstStep)
              .map(
                  step ->
                      Map.entry(new Key(Table.IMPORTED_STEP, step.step), Json.encodeValue(step)))
              .iterator());
    }

    int sendRecords() {
      int count = 0;
      for (; binding.hasCapacity() && (!records.isEmpty() || tryAddCommit()); count++) {
        binding.sendRecord(records.remove());
      }
      return count;
    }

    @Override
    public void onBound(int epoch, long step) {
      fenceStep = step;
      isInUse = false;
    }

    @Override
    public void onUnbound(UnbindCause cause) {
      if (cause.isPermanent()) {
        throw new NovaraException(
            "cannot import firm %d of %s: its bind has ended with %s"
                .formatted(firm, store.getDirectory(), cause.name().toLowerCase(Locale.ROOT)));
      }
      isInUse = cause == UnbindCause.FIRM_IN_USE;
      binding.close();
      attempt = null;
      retryNanos = context.clock().nanoTime() + RETRY_NANOS;
    }

    @Override
    public void onResponse(long id, int resultCode, long step, long detail) {}

    private boolean tryAddCommit() {
      Map<Key, byte[]> changes = new HashMap<>();
      if (commitCount == 0) {
        changes.put(IMPORTING_KEY, Json.encodeValue(1L));
      } else if (sources.isEmpty()) {
        return false;
      } else {
        readChanges(changes);
      }
      records.addAll(
          codec.encodeCommit(new Commit(commitCount++, writerId, 0, lastRequestId, changes)));
      return true;
    }

    private void readChanges(Map<Key, byte[]> changes) {
      for (int byteCount = 0; byteCount < COMMIT_BYTES && !sources.isEmpty(); ) {
        if (sources.element().hasNext()) {
          Map.Entry<Key, byte[]> entry = sources.element().next();
          changes.put(entry.getKey(), entry.getValue());
          byteCount += entry.getValue().length;
        } else {
          sources.remove();
        }
      }
      if (!sources.isEmpty()) {
        return;
      }
      changes.put(IMPORTING_KEY, Json.encodeValue(0L));
      if (store.mayBeOldCopy() || lane.isReleased()) {
        // A later copy, or another gateway, may have sent the reports that are due.
        changes.put(
            new Key(Table.COUNTER, "possible_resend_end_index"), Json.encodeValue(Long.MAX_VALUE));
        if (hasUnknownRequests) {
          changes.put(new Key(Table.COUNTER, "has_forgotten_ids"), Json.encodeValue(1L));
        }
      }
    }
  }
}
