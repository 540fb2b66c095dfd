package dev.novara.audit.record;

import dev.novara.audit.record.CLane.Status;
import dev.novara.audit.record.Entry.Kind;
import dev.novara.client.ResumePoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records one lane through the C library, which has neither a state nor a feed. So the Java client
 * replays what the library reports as lost, and what a kill has left open. It resumes at the step
 * that the library has reached, so it hides nothing that the library has omitted.
 */
final class CLaneRecorder implements Recorder {
  /** The C library cannot move to the leading host. */
  private static final long MAX_PERIOD_NANOS = 6_000_000_000L;

  /** The Java client offers for this long after each period, to find the leading host. */
  private static final long JAVA_PERIOD_NANOS = 300_000_000;

  private static final long RESUME_POINT_PERIOD_NANOS = 500_000_000;

  private final LaneRecorder javaRecorder;
  private final RecordFile record;
  private final CLane lane = new CLane();

  /** Is null while the Java client has the lane. */
  private @Nullable CLaneClient client;

  private long incarnation;
  private long recordedResultCount;
  private long periodStartNanos = System.nanoTime();
  private long resumePointNanos;

  /** The lane of {@code javaRecorder} must have a resume point and no trading session. */
  CLaneRecorder(LaneRecorder javaRecorder) {
    this.javaRecorder = javaRecorder;
    record = javaRecorder.getRecord();
  }

  @Override
  public int offerLoad() {
    long nowNanos = System.nanoTime();
    if (client == null) {
      if (!javaRecorder.hasResultSince(periodStartNanos + JAVA_PERIOD_NANOS)) {
        return javaRecorder.offerLoad();
      }
      int callbackCount = javaRecorder.poll();
      tryStartPeriod();
      return callbackCount;
    }
    int count = javaRecorder.takeDueCount(nowNanos);
    for (int index = 0; index < count; index++) {
      offerRequest(client, javaRecorder.drawRequest());
    }
    return count + poll();
  }

  @Override
  public int poll() {
    CLaneClient current = client;
    if (current == null) {
      return javaRecorder.poll();
    }
    record.markPollStart();
    int callbackCount = current.poll();
    record.markPollComplete();
    long nowNanos = System.nanoTime();
    if (recordedResultCount == 0 && current.getFinalResultCount() > 0) {
      // A kill can end the period.
      recordedResultCount = current.getFinalResultCount();
      record.add(Entry.createMarker(Kind.C_PERIOD, nowNanos, recordedResultCount, 0));
    }
    if (current.getEndStatus() != Status.OK || nowNanos - periodStartNanos > MAX_PERIOD_NANOS) {
      endPeriod();
    } else if (nowNanos - resumePointNanos > RESUME_POINT_PERIOD_NANOS) {
      resumePointNanos = nowNanos;
      storeResumePoint(current);
    }
    return callbackCount;
  }

  @Override
  public boolean isRecovering() {
    return client == null && javaRecorder.isRecovering();
  }

  @Override
  public void requestCrash() {
    javaRecorder.requestCrash();
  }

  @Override
  public boolean drain() {
    if (client != null) {
      endPeriod();
    }
    return javaRecorder.drain();
  }

  @Override
  public void closeClient() {
    if (client == null) {
      javaRecorder.closeClient();
    } else {
      lane.callFunction("close_lane");
    }
  }

  /** Skips a firm with cancel on disconnect, for which the library cannot register. */
  private void offerRequest(CLaneClient target, Request request) {
    if (!Venue.hasCancelOnDisconnect(request.firm())) {
      record.add(Entry.createOffer(System.nanoTime(), target.getNextSequence(), request));
      if (!target.offerRequest(request)) {
        record.setSize(record.size() - 1);
      }
    }
  }

  private void tryStartPeriod() {
    LaneRecorder.Handover handover = javaRecorder.tryHandOver();
    if (handover == null) {
      return;
    }
    periodStartNanos = System.nanoTime();
    incarnation = handover.incarnation();
    recordedResultCount = 0;
    Status status = lane.open(handover.laneDirectory(), handover.lane(), handover.step());
    if (status == Status.OK && javaRecorder.isOfLastClient(handover.laneDirectory())) {
      long nextEventSequence =
          record.reversed().stream()
              .filter(entry -> entry.kind() == Kind.EVENT)
              .mapToLong(entry -> entry.sequence() + 1)
              .findFirst()
              .orElse(0);
      client =
          new CLaneClient(
              lane,
              javaRecorder.getListener(),
              handover.step(),
              handover.nextSequence(),
              nextEventSequence);
    } else {
      // A fault has deleted the lane directory.
      lane.callFunction("close_lane");
      javaRecorder.resumeClient();
    }
  }

  private void endPeriod() {
    CLaneClient current = Objects.requireNonNull(client);
    storeResumePoint(current);
    lane.callFunction("close_lane");
    client = null;
    periodStartNanos = System.nanoTime();
    record.add(
        Entry.createMarker(
            Kind.C_PERIOD,
            periodStartNanos,
            current.getFinalResultCount() - recordedResultCount,
            current.getEndStatus() == Status.EVENTS_LOST ? current.getResumeStep() : 0));
    javaRecorder.resumeClient();
  }

  private void storeResumePoint(CLaneClient current) {
    javaRecorder.storeResumePoint(ResumePoint.ofStep(current.getResumeStep(), incarnation));
  }
}
