package dev.novara.bench.load;

import dev.novara.client.BusyResponses;
import dev.novara.client.LaneListener;
import dev.novara.client.OrderEvent;
import dev.novara.client.Response;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Keeps the timestamps of one lane's BUSY requests for a {@link TimelineReport}. */
final class BusySampler implements LaneListener {
  /** One in this many requests is sampled, so that an overload does not slow its generator. */
  static final int INTERVAL = 8;

  private final LaneListener listener;
  private final LaneListener collector = this::sampleResponse;
  private final long[] timestamps = new long[1 << 19];
  private int timestampCount;

  BusySampler(LaneListener listener) {
    this.listener = listener;
  }

  /** Returns the timestamps since the last call. The lane's thread must have ended. */
  LongStream takeTimestamps() {
    long[] copy = Arrays.copyOf(timestamps, timestampCount);
    timestampCount = 0;
    return Arrays.stream(copy);
  }

  @Override
  public void onBusyResponses(BusyResponses responses) {
    listener.onBusyResponses(responses);
    responses.deliverEach(collector);
  }

  @Override
  public void onResponse(Response response) {
    listener.onResponse(response);
  }

  @Override
  public void onFinal(Response response) {
    listener.onFinal(response);
  }

  @Override
  public void onEvent(OrderEvent event) {
    listener.onEvent(event);
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    listener.onEventFinal(event);
  }

  @Override
  public void onEventGap(long firstStep, long lastStep) {
    listener.onEventGap(firstStep, lastStep);
  }

  private void sampleResponse(Response response) {
    if (response.getSequence() % INTERVAL == 0 && timestampCount < timestamps.length) {
      timestamps[timestampCount++] = response.getEnqueueNanos();
    }
  }
}
