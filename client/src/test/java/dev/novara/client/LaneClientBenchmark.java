package dev.novara.client;

/**
 * Times a lane client on the thread that also runs the venue, so the figures exclude cache-line
 * transfers between cores. One request in eight trades, which gives the lane two events.
 */
final class LaneClientBenchmark implements LaneListener, AutoCloseable {
  static final int BATCH_SIZE = ScriptedVenue.REQUEST_CAPACITY;
  private static final int BATCHES_PER_FINALITY = 64;

  long finalCount;
  long finalEventCount;
  private final ScriptedVenue venue = new ScriptedVenue(1 << 16);
  private final OrderRequest request = new OrderRequest();
  private final LaneClient client;
  private long nextId = 1;
  private long stageNanos;
  private long pollNanos;

  LaneClientBenchmark() {
    venue.disableLog();
    var options = new LaneClientOptions();
    client = venue.openClient(0, 0, venue.allocateState(options), this, options);
  }

  public static void main(String[] arguments) {
    int batchCount = 500_000;
    int idlePollCount = 20_000_000;
    try (var benchmark = new LaneClientBenchmark()) {
      for (int run = 0; run < 5; run++) {
        benchmark.stageNanos = 0;
        benchmark.pollNanos = 0;
        benchmark.finalCount = 0;
        benchmark.runBatches(batchCount);
        double requestCount = (double) batchCount * BATCH_SIZE;
        System.out.printf(
            "stage %.1f ns, poll %.1f ns per request (%.0f%% final); idle poll %.1f ns%n",
            benchmark.stageNanos / requestCount,
            benchmark.pollNanos / requestCount,
            100 * benchmark.finalCount / requestCount,
            (double) benchmark.timeIdlePolls(idlePollCount) / idlePollCount);
      }
    }
  }

  void runBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      long startNanos = System.nanoTime();
      stageBatch();
      stageNanos += System.nanoTime() - startNanos;
      venue.tick();
      if (batch % BATCHES_PER_FINALITY == 0) {
        venue.finalizeAll();
      }
      startNanos = System.nanoTime();
      client.poll(venue.clock.nanoTime(), LaneClient.DEFAULT_POLL_LIMIT);
      pollNanos += System.nanoTime() - startNanos;
    }
  }

  @Override
  public void onResponse(Response response) {}

  @Override
  public void onFinal(Response response) {
    finalCount++;
  }

  @Override
  public void onEventFinal(OrderEvent event) {
    finalEventCount++;
  }

  @Override
  public void close() {
    venue.close();
  }

  private void stageBatch() {
    long nowNanos = venue.clock.nanoTime();
    for (int pair = 0; pair < BATCH_SIZE / 2; pair++) {
      long id = nextId;
      nextId += 2;
      client.stage(request.setOrder(0, id, RequestType.LIMIT, Side.SELL, 100, 1), nowNanos);
      if (pair % 4 == 0) {
        request.setOrder(0, id + 1, RequestType.IOC, Side.BUY, 100, 1);
      } else {
        request.setCancel(0, id + 1, id);
      }
      client.stage(request, nowNanos);
    }
    client.publish();
  }

  /** Results stay open meanwhile, as they do between two finality notices. */
  private long timeIdlePolls(int pollCount) {
    long startNanos = System.nanoTime();
    for (int count = 0; count < pollCount; count++) {
      client.poll(venue.clock.nanoTime(), LaneClient.DEFAULT_POLL_LIMIT);
    }
    return System.nanoTime() - startNanos;
  }
}
