package dev.novara.gateway.owner;

import dev.novara.gateway.cache.FirmCache;
import dev.novara.gateway.orders.FinalStep;
import dev.novara.gateway.store.Store;
import dev.novara.gateway.store.Table;
import dev.novara.protocol.ControlKind;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a firm's queued steps, and the outcomes that are no steps, to the {@link Firm} in order.
 */
final class StepReporter {
  /** {@code action} runs after the firm's steps through {@code step}. */
  private record Task(long step, Runnable action) {}

  private final Firm firm;
  private final Store store;
  private final FirmCache cache;
  private final LongSupplier completeStep;
  private final ForeignOrderQuery foreignOrders;
  private final TickSizeQuery tickSizes;
  private final RequestSender sender;
  private final Queue<FinalStep> importedSteps;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private @Nullable FinalStep nextStep;
  private long nextIndex;
  private long reportedStep;

  /** The last step that has the tick sizes of its orders. */
  private long pricedStep;

  StepReporter(
      Firm firm,
      Store store,
      FirmCache cache,
      LongSupplier completeStep,
      ForeignOrderQuery foreignOrders,
      TickSizeQuery tickSizes,
      RequestSender sender) {
    this.tickSizes = tickSizes;
    this.firm = firm;
    this.store = store;
    this.cache = cache;
    this.completeStep = completeStep;
    this.foreignOrders = foreignOrders;
    this.sender = sender;
    importedSteps = new ArrayDeque<>(store.listValues(Table.IMPORTED_STEP, FinalStep.class));
    nextIndex = cache.getFirstStepIndex();
  }

  /** Returns the last queued step that is completely reported, or 0. */
  long getReportedStep() {
    return reportedStep;
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Returns whether the firm's steps through {@code step} are reported. */
  boolean isReportedThrough(long step) {
    FinalStep next = findNextStep();
    return next == null ? completeStep.getAsLong() >= step : next.step > step;
  }

  /** Runs {@code action} after the earlier tasks, and after the steps through {@code step}. */
  void addTask(long step, Runnable action) {
    tasks.add(new Task(step, action));
  }

  /** Lets no task wait for a step after {@code fenceStep}, which may have been revoked. */
  void limitTaskSteps(long fenceStep) {
    for (int count = tasks.size(); count > 0; count--) {
      Task task = tasks.remove();
      tasks.add(new Task(Math.min(task.step, fenceStep), task.action));
    }
  }

  /** Creates about {@code maxCount} reports at most, and returns their count. */
  int reportResults(int maxCount) {
    int count = 0;
    for (; count < maxCount; count++) {
      if (!tasks.isEmpty() && isReportedThrough(tasks.element().step)) {
        tasks.remove().action.run();
      } else if (foreignOrders.isPending() && isReportedThrough(cache.getForeignOrderStep())) {
        if (!foreignOrders.tryComplete(completeStep.getAsLong())) {
          // A page takes the whole share of a commit.
          return foreignOrders.isStoring() ? maxCount : count;
        }
      } else {
        FinalStep step = findNextStep();
        if (step != null && isFilteredReset(step) && !foreignOrders.tryRemoveOrders(step.step)) {
          return maxCount;
        }
        if (step == null || !tryContinueStep(step)) {
          break;
        }
      }
    }
    return count;
  }

  private boolean isFilteredReset(FinalStep step) {
    return step.control == ControlKind.RESET_IDS && !reportsForeignOrders(step);
  }

  private boolean reportsForeignOrders(FinalStep step) {
    return !importedSteps.isEmpty() || cache.areForeignOrdersKnown(step.step);
  }

  private boolean tryContinueStep(FinalStep step) {
    boolean isImported = !importedSteps.isEmpty();
    if (step.request == null && step.result != null && (step.isFixRequest || isImported)) {
      step.request = firm.pendingRequests.findRequest(step.result);
      if (step.request != null) {
        sender.handleStep(step.request, step.result.code());
      }
    }
    boolean reportsForeignOrders = reportsForeignOrders(step);
    if (reportsForeignOrders && step.step != pricedStep) {
      if (firm.mayHaveForeignOrder(step) && !tickSizes.tryComplete()) {
        return false;
      }
      pricedStep = step.step;
    }
    firm.setReportsForeignOrders(reportsForeignOrders);
    if (firm.continueStep(step)) {
      nextStep = null;
      if (isImported) {
        store.deleteValue(Table.IMPORTED_STEP, importedSteps.remove().step);
      } else {
        nextIndex++;
        reportedStep = step.step;
      }
    }
    firm.setReportsForeignOrders(true);
    return true;
  }

  private @Nullable FinalStep findNextStep() {
    if (!importedSteps.isEmpty()) {
      return importedSteps.element();
    }
    if (nextStep == null && nextIndex < cache.getEndStepIndex()) {
      nextStep = cache.getStep(nextIndex);
      // An earlier owner in this process can have set it.
      nextStep.request = null;
    }
    return nextStep;
  }
}
