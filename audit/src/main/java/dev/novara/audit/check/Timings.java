package dev.novara.audit.check;

import dev.novara.audit.record.Venue;
import org.agrona.collections.Long2LongCounterMap;

/** Latencies from the enqueue to the client's callback, and the offered rate. None is a failure. */
final class Timings {
  private static final long RATE_WINDOW_NANOS = 50_000_000;

  /** Counts the latencies above one bound. */
  static final class Latency {
    private final long boundNanos;
    private long count;
    private long lateCount;
    private long maxNanos;

    Latency(long boundNanos) {
      this.boundNanos = boundNanos;
    }

    void add(long nanos) {
      count++;
      lateCount += nanos > boundNanos ? 1 : 0;
      maxNanos = Math.max(maxNanos, nanos);
    }

    private void addAll(Latency other) {
      count += other.count;
      lateCount += other.lateCount;
      maxNanos = Math.max(maxNanos, other.maxNanos);
    }

    @Override
    public String toString() {
      return "%d of %d later than %d us, maximum %.1f us"
          .formatted(lateCount, count, boundNanos / 1_000, maxNanos / 1e3);
    }
  }

  final Latency response;
  final Latency uninterruptedResponse;
  final Latency finality;
  private final Long2LongCounterMap offerCountByWindow = new Long2LongCounterMap(0);
  private final Long2LongCounterMap enqueueCountByWindow = new Long2LongCounterMap(0);

  Timings(Venue venue) {
    response = new Latency(venue.boundNanos());
    uninterruptedResponse = new Latency(venue.boundNanos());
    finality = new Latency(venue.finalityBoundNanos());
  }

  void addOffers(long timeNanos, long count) {
    offerCountByWindow.addAndGet(timeNanos / RATE_WINDOW_NANOS, count);
  }

  void addEnqueuedOffer(long timeNanos) {
    addOffers(timeNanos, 1);
    enqueueCountByWindow.incrementAndGet(timeNanos / RATE_WINDOW_NANOS);
  }

  void addAll(Timings other) {
    response.addAll(other.response);
    uninterruptedResponse.addAll(other.uninterruptedResponse);
    finality.addAll(other.finality);
    other.offerCountByWindow.forEach(offerCountByWindow::addAndGet);
    other.enqueueCountByWindow.forEach(enqueueCountByWindow::addAndGet);
  }

  void report(Findings findings) {
    findings.addMeasurement(
        "peak rates over 50 ms: %d/s offered, %d/s enqueued"
            .formatted(computePeakRate(offerCountByWindow), computePeakRate(enqueueCountByWindow)));
    findings.addMeasurement("first responses: " + response);
    findings.addMeasurement(
        "first responses without a client restart or move: " + uninterruptedResponse);
    findings.addMeasurement("finality notices: " + finality);
  }

  private static long computePeakRate(Long2LongCounterMap countByWindow) {
    long peakCount = countByWindow.isEmpty() ? 0 : countByWindow.maxValue();
    return peakCount * (1_000_000_000 / RATE_WINDOW_NANOS);
  }
}
