package dev.novara.audit.check;

import dev.novara.audit.record.Entry;
import dev.novara.audit.record.Request;
import dev.novara.client.ResponseStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Checks the record of a lane whose files were damaged. It can omit anything, but its final results
 * and its BUSY responses must still be true.
 */
final class DamagedLaneChecker implements Consumer<LogStep> {
  private final Findings findings;
  private final IntPredicate isOwnFirm;
  private final TreeMap<Long, List<Entry>> finalsByStep = new TreeMap<>();

  /** How often each request was offered, and not answered BUSY. */
  private final Map<Request, Integer> applicableCounts = new HashMap<>();

  @SuppressWarnings("EnumOrdinal") // Entries store ordinals.
  DamagedLaneChecker(
      List<Entry> entries, IntPredicate isOwnFirm, RunHistory history, Findings findings) {
    this.isOwnFirm = isOwnFirm;
    this.findings = findings;
    RunHistory restores = history.delayRestores(entries);
    Map<Long, Request> unanswered = new HashMap<>();
    Consumer<Entry> busyConsumer =
        response ->
            applicableCounts.computeIfPresent(
                unanswered.remove(response.sequence()), (_, count) -> count - 1);
    for (Entry entry : entries) {
      switch (entry.kind()) {
        case OFFER -> {
          unanswered.put(entry.sequence(), entry.toRequest());
          applicableCounts.merge(entry.toRequest(), 1, Integer::sum);
        }
        case BUSY_RANGE -> LaneChecker.splitRange(entry).forEach(busyConsumer);
        case RESPONSE -> {
          if (entry.type() == ResponseStatus.BUSY.ordinal()) {
            busyConsumer.accept(entry);
          }
        }
        case FINAL -> {
          if (!restores.isLost(entry.step(), entry.timeNanos(), Long.MAX_VALUE)) {
            finalsByStep.computeIfAbsent(entry.step(), _ -> new ArrayList<>()).add(entry);
          }
        }
        default -> {}
      }
    }
    findings.addCount("final results of the damaged lane", finalsByStep.size());
  }

  @Override
  public void accept(LogStep step) {
    Request request = step.request();
    // A request for another lane's firm can equal one of that lane, whose checks cover the step.
    if (isOwnFirm.test(request.firm()) && applicableCounts.getOrDefault(request, 1) == 0) {
      findings.addViolation(Promise.P2, "the damaged lane got only BUSY for " + step);
    }
    for (Entry result : finalsByStep.getOrDefault(step.step(), List.of())) {
      boolean isSameRequest =
          LogChecker.isLoggedAsMalformed(result.flags())
              || (result.firm() == request.firm() && result.orderId() == request.orderId());
      if (!isSameRequest
          || result.epoch() != step.epoch()
          || result.flags() != step.outcome().resultCode()
          || result.detail() != step.outcome().detail()) {
        findings.addViolation(
            Promise.P4, "the damaged lane got " + result + ", but the log has " + step);
      }
    }
    finalsByStep.remove(step.step());
  }

  void finish() {
    finalsByStep
        .values()
        .forEach(
            results ->
                findings.addViolation(
                    Promise.P4, "the log lacks the damaged lane's " + results.getFirst()));
  }
}
