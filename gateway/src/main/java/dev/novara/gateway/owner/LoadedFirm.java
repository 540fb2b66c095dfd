package dev.novara.gateway.owner;

import dev.novara.gateway.cache.CacheFollower;
import dev.novara.gateway.cache.FirmCache;
import dev.novara.gateway.orders.LaneRequest;
import dev.novara.gateway.orders.OpenOrderIndex;
import dev.novara.gateway.orders.Rejection;
import dev.novara.gateway.store.CommitCodec;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.transport.Connection;
import dev.novara.protocol.NovaraException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.agrona.concurrent.status.AtomicCounter;

/**
 * An owner's state of its firm, from its first fence on. It depends only on final steps and on the
 * firm's messages, so it stays valid across failovers until another owner commits.
 */
final class LoadedFirm implements Firm.Venue, RequestSender.Listener {
  /** A commit reports this many results, and more for each message, so that they keep pace. */
  private static final int MIN_RESULTS_PER_COMMIT = 64;

  private static final int RESULTS_PER_MESSAGE = 3;

  final Firm firm;
  final CommitQueue commits;
  final RequestSender sender;

  private final long writerId;
  private final Store store;
  private final FirmCache cache;
  private final LongSupplier completeStep;
  private final ForeignOrderQuery foreignOrders;
  private final TickSizeQuery tickSizes;
  private final StepReporter reporter;
  private final AtomicCounter failureCount;
  private final List<Runnable> nextCommitActions = new ArrayList<>();

  /** That of the log when the firm's state was last written. */
  private final Store.Counter incarnation;

  private int resultBudget = MIN_RESULTS_PER_COMMIT;

  /** Each binding starts with a commit, which marks it as that of a FIX session. */
  private boolean isCommitRequired;

  LoadedFirm(
      int number,
      long writerId,
      OpenOrderIndex openOrders,
      SessionContext context,
      CacheFollower follower,
      CommitCodec codec) {
    this.writerId = writerId;
    cache = follower.getFirm(number);
    completeStep = () -> follower.getCompleteStep(number);
    store = new Store(cache);
    if (store.loadCounter("is_importing", 0).getValue() != 0) {
      throw new NovaraException("the import of its store is not complete");
    }
    failureCount = context.counters().getCounter("fix_busy_requests_total");
    commits = new CommitQueue(store, writerId, cache.getCommitCount(), codec);
    sender =
        new RequestSender(
            context.finalityBoundNanos(), context.clock(), new SplittableRandom(writerId), this);
    firm =
        new Firm(
            store,
            openOrders,
            number,
            context.instrument(),
            context.clock(),
            context.utcClock(),
            this);
    firm.pendingRequests.getRequests().forEach(sender::addOpenRequest);
    incarnation = store.loadCounter("incarnation", follower.getIncarnation());
    boolean isWithoutState = cache.getCommitCount() == 0;
    if (isWithoutState
        ? follower.isLogRestored()
        : incarnation.getValue() != follower.getIncarnation()) {
      incarnation.setValue(follower.getIncarnation());
      firm.handleRestore(isWithoutState);
    }
    foreignOrders =
        new ForeignOrderQuery(number, store, cache, firm.orders, context.log(), context.clock());
    tickSizes = new TickSizeQuery(number, firm.tickSizes, context.log(), context.clock());
    reporter = new StepReporter(firm, store, cache, completeStep, foreignOrders, tickSizes, sender);
  }

  /** Call it when the cache has reached the fence of a new binding. */
  void startBinding(long fenceStep, long logIncarnation) {
    if (logIncarnation != incarnation.getValue()) {
      throw new NovaraException("the venue's log was restored");
    }
    commits.restartSending();
    reporter.limitTaskSteps(fenceStep);
    tickSizes.startBinding(fenceStep);
    isCommitRequired = true;
  }

  /** Returns whether the orders are known, and all results through {@code step} are reported. */
  boolean isReportedThrough(long step) {
    return !cache.isOmittingForeignOrders()
        && !foreignOrders.isPending()
        && reporter.isReportedThrough(step);
  }

  /** Returns whether it has work that must not be left to the firm's next owner. */
  boolean hasOpenWork() {
    return !firm.pendingRequests.getRequests().isEmpty() || reporter.hasTasks();
  }

  boolean isCommitted() {
    return !store.hasChanges() && commits.isEmpty();
  }

  /** Reports results within this commit's share, and returns their count. */
  int reportResults(int messageCount) {
    resultBudget += RESULTS_PER_MESSAGE * messageCount;
    int count = reporter.reportResults(resultBudget);
    count += firm.continueMassStatus(resultBudget - count);
    resultBudget -= count;
    return count;
  }

  /** Commits the changes, and releases the output of {@code connections} once they are final. */
  boolean tryCommit(List<Connection> connections) {
    if (commits.isFull()) {
      return false;
    }
    if (store.hasChanges() || isCommitRequired) {
      isCommitRequired = false;
      commits.addCommit(reporter.getReportedStep(), firm.pendingRequests.getNextId());
    }
    for (Connection connection : connections) {
      if (connection.needsFlush()) {
        commits.addRelease(connection.prepareFlush());
      }
    }
    // As a task, an action follows the input of its cycle, which can end the connection.
    nextCommitActions.forEach(action -> commits.addRelease(() -> reporter.addTask(0, action)));
    nextCommitActions.clear();
    resultBudget = MIN_RESULTS_PER_COMMIT;
    firm.session.renewBudgets();
    return true;
  }

  @Override
  public void submitRequest(LaneRequest request, long ageNanos) {
    sender.submitRequest(request, ageNanos);
  }

  @Override
  public void runAfterResults(Runnable action) {
    if (!reporter.hasTasks() && reporter.isReportedThrough(completeStep.getAsLong())) {
      action.run();
    } else {
      reporter.addTask(completeStep.getAsLong(), action);
    }
  }

  @Override
  public void runAfterCommit(Runnable action) {
    isCommitRequired = true;
    nextCommitActions.add(action);
  }

  @Override
  public boolean hasLogonSince(long nanos) {
    return cache.hasLogonSince(nanos);
  }

  @Override
  public long getOwnerId() {
    return writerId;
  }

  @Override
  public void onFailure(LaneRequest request) {
    failureCount.increment();
    reporter.addTask(completeStep.getAsLong(), () -> firm.results.failRequest(request));
  }

  @Override
  public void onAnonymousRejection(LaneRequest request, Rejection rejection, long step) {
    reporter.addTask(step, () -> firm.rejectRequest(request, rejection));
  }

  @Override
  public void onCancelDropped(LaneRequest request) {
    firm.pendingRequests.removeRequest(request);
  }
}
