package dev.novara.bench.report;

import dev.novara.bench.history.RecordedRequest;
import dev.novara.bench.history.RequestListener;
import dev.novara.bench.load.Records;
import dev.novara.bench.report.RunStatistics.Interval;
import dev.novara.bench.report.RunStatistics.LateResponse;
import java.util.List;

/** Measures every request of one lane, and classifies each late response. */
public final class LatencyAnalyzer implements RequestListener {
  private final int lane;
  private final RunStatistics statistics;
  private final CommitTimeline commits;
  private final CommitTimeline.Cursor cursor;
  private final WitnessStalls stalls;
  private final long boundNanos;
  private final long finalityBoundNanos;
  private int lastFinalEpoch;

  public LatencyAnalyzer(
      int lane, RunStatistics statistics, CommitTimeline commits, WitnessStalls stalls) {
    this.lane = lane;
    this.statistics = statistics;
    this.commits = commits;
    this.stalls = stalls;
    cursor = commits.createCursor();
    boundNanos = statistics.settings.boundNanos();
    finalityBoundNanos = statistics.settings.finalityBoundNanos();
  }

  @Override
  public void onLag(int phaseIndex, long lagNanos) {
    if (phaseIndex != Records.UNTIMED_PHASE) {
      PhaseStatistics phase = statistics.phases[phaseIndex];
      phase.maxLagNanos = Math.max(phase.maxLagNanos, lagNanos);
    }
  }

  @Override
  public void onRefused(int phaseIndex, long sendNanos, int count, int cancelCount) {
    if (phaseIndex != Records.UNTIMED_PHASE) {
      PhaseStatistics phase = statistics.phases[phaseIndex];
      phase.refusedCount += count;
      countOffered(phase, statistics.getInterval(sendNanos), count, cancelCount, true);
    }
  }

  @Override
  public void onResponses(List<RecordedRequest> requests, long observedNanos) {
    // A committed result also decides the lane's earlier requests, so they are visited last.
    long laterDecision = CommitTimeline.NOT_FOUND;
    for (int index = requests.size() - 1; index >= 0; index--) {
      RecordedRequest request = requests.get(index);
      if (request.phaseIndex == Records.UNTIMED_PHASE) {
        continue;
      }
      long decision;
      if (request.isBusy()) {
        decision = Math.min(laterDecision, cursor.findByCutoff(request.timestampNanos));
      } else {
        decision = cursor.findByStep(request.epoch, request.step);
        laterDecision = Math.min(laterDecision, decision);
      }
      long commitNanos = commits.getCommitNanos(decision);
      // A false timestamp can put a request behind the cutoff before it is published.
      long visibleNanos = commitNanos < request.sendNanos ? request.publishedNanos : commitNanos;
      request.responseNanos = Math.min(visibleNanos, observedNanos);

      // Adjacent BUSY responses of one batch have the same times, and are measured together.
      int count = 1;
      int cancelCount = request.isCancel ? 1 : 0;
      for (;
          request.isBusy() && index > 0 && isBusyInBatch(requests.get(index - 1), request);
          count++) {
        cancelCount += requests.get(--index).isCancel ? 1 : 0;
      }
      measureResponses(
          request,
          count,
          cancelCount,
          observedNanos,
          commitNanos <= observedNanos ? decision : CommitTimeline.NOT_FOUND);
    }
  }

  @Override
  public void onOutcome(RecordedRequest request, long observedNanos) {
    if (request.phaseIndex == Records.UNTIMED_PHASE) {
      return;
    }
    PhaseStatistics phase = statistics.phases[request.phaseIndex];
    if (!request.isFinal) {
      phase.revokedCount++;
      return;
    }
    long latencyNanos = observedNanos - request.sendNanos;
    Interval interval = statistics.getInterval(request.sendNanos);
    phase.finalizedCount++;
    phase.finality.recordLatency(latencyNanos, 1);
    phase.firstFinalStep = Math.min(phase.firstFinalStep, request.step);
    phase.lastFinalStep = Math.max(phase.lastFinalStep, request.step);
    interval.maxFinalityNanos = Math.max(interval.maxFinalityNanos, latencyNanos);
    if (latencyNanos > finalityBoundNanos) {
      phase.lateFinalityCount++;
    } else if (request.responseNanos - request.sendNanos <= boundNanos) {
      phase.goodputCount++;
      interval.goodputCount++;
    }
    if (request.epoch != lastFinalEpoch) {
      lastFinalEpoch = request.epoch;
      statistics.firstResponseNanosByEpoch.merge(request.epoch, request.responseNanos, Math::min);
    }
  }

  @Override
  public void onUnanswered(RecordedRequest request) {
    if (request.phaseIndex != Records.UNTIMED_PHASE) {
      PhaseStatistics phase = statistics.phases[request.phaseIndex];
      phase.unansweredCount++;
      countOffered(
          phase, statistics.getInterval(request.sendNanos), 1, request.isCancel ? 1 : 0, false);
    }
  }

  private static boolean isBusyInBatch(RecordedRequest request, RecordedRequest batchMember) {
    return request.isBusy() && request.sendNanos == batchMember.sendNanos;
  }

  /** Measures {@code count} responses like that of {@code request}. */
  private void measureResponses(
      RecordedRequest request, int count, int cancelCount, long observedNanos, long decision) {
    PhaseStatistics phase = statistics.phases[request.phaseIndex];
    Interval interval = statistics.getInterval(request.sendNanos);
    countOffered(phase, interval, count, cancelCount, request.isBusy());
    if (request.isBusy()) {
      phase.busyCount += count;
    } else {
      phase.appliedCount++;
      phase.rejectedCount += request.isRejected ? 1 : 0;
    }
    long latencyNanos = request.responseNanos - request.sendNanos;
    phase.response.recordLatency(latencyNanos, count);
    phase.observed.recordLatency(observedNanos - request.stageNanos, count);
    interval.maxResponseNanos = Math.max(interval.maxResponseNanos, latencyNanos);
    if (latencyNanos > boundNanos) {
      interval.lateCount += count;
      classifyLateResponses(phase, request, count, latencyNanos, decision);
    }
  }

  private void classifyLateResponses(
      PhaseStatistics phase, RecordedRequest request, int count, long latencyNanos, long decision) {
    if (stalls.isFrozen(request.sendNanos, request.responseNanos, latencyNanos - boundNanos)) {
      phase.lateHostFreezeCount += count;
    } else if (request.publishedNanos != RecordedRequest.NEVER
        && request.responseNanos - request.publishedNanos <= boundNanos) {
      phase.lateSenderStallCount += count;
    } else {
      phase.lateOtherCount += count;
      if (statistics.lateResponses.size() < RunStatistics.MAX_LATE_DETAILS) {
        statistics.lateResponses.add(
            new LateResponse(
                request.sendNanos,
                latencyNanos,
                count,
                lane,
                request.isBusy(),
                commits.getResponderName(decision)));
      }
    }
  }

  private void countOffered(
      PhaseStatistics phase, Interval interval, int count, int cancelCount, boolean isShed) {
    phase.offeredByLane[lane] += count;
    phase.offeredCancelCount += cancelCount;
    interval.offeredCount += count;
    if (isShed) {
      phase.shedByLane[lane] += count;
      phase.shedCancelCount += cancelCount;
      interval.shedCount += count;
    }
  }
}
