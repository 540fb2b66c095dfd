package dev.novara.client;

import dev.novara.client.CallbackChecker.SimulatedCrash;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** One lane's client across its restarts and moves, with one state and one checker. */
final class RecordedClient {
  final CallbackChecker checker;
  private final ScriptedVenue venue;
  private final int lane;
  private final LaneClientOptions options;
  private final MemorySegment state;
  private LaneClient client;
  private int host;
  private long requestCount;

  RecordedClient(ScriptedVenue venue, int lane, LaneClientOptions options) {
    this.venue = venue;
    this.lane = lane;
    this.options = options;
    checker = new CallbackChecker(venue.log, lane);
    state = venue.allocateState(options);
    restart(0);
  }

  /** Abandons the client without closing it, and opens another on {@code newHost}. */
  void restart(int newHost) {
    host = newHost;
    client = venue.openClient(host, lane, state, checker, options);
  }

  LaneClient getClient() {
    return client;
  }

  int getHost() {
    return host;
  }

  OfferResult offer(OrderRequest request) {
    OfferResult result = client.offer(request);
    requestCount += result == OfferResult.ENQUEUED ? 1 : 0;
    return result;
  }

  /** Polls once, and restarts if a callback crashes. */
  void poll(int limit) {
    try {
      client.poll(venue.clock.nanoTime(), limit);
      checker.completePoll();
    } catch (SimulatedCrash _) {
      checker.abandonPoll();
      restart(host);
    }
  }

  /** Returns and forgets the callbacks so far. */
  List<String> takeLines() {
    List<String> lines = List.copyOf(checker.lines);
    checker.lines.clear();
    return lines;
  }

  /** Returns whether every result and event of the log has had its outcome. */
  boolean isDrained() {
    return !client.hasOpenResults() && client.getDeliveredEventStep() == venue.log.getLastStep();
  }

  void verifyAgainstLog() {
    checker.verifyAgainstLog(requestCount);
  }
}
