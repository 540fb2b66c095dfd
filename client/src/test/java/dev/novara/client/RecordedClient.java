package dev.novara.client;

import dev.novara.client.CallbackLedger.SimulatedCrash;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** One lane's client across its restarts and moves, with one state and one ledger. */
final class RecordedClient {
  final CallbackLedger ledger;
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
    ledger = new CallbackLedger(venue.log, lane);
    state = venue.allocateState(options);
    restart(0);
  }

  /** Abandons the client without closing it, and opens another on {@code newHost}. */
  void restart(int newHost) {
    host = newHost;
    client = venue.openClient(host, lane, state, ledger, options);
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
      ledger.completePoll();
    } catch (SimulatedCrash _) {
      ledger.abandonPoll();
      restart(host);
    }
  }

  /** Returns and forgets the callbacks so far. */
  List<String> takeLines() {
    List<String> lines = List.copyOf(ledger.lines);
    ledger.lines.clear();
    return lines;
  }

  /** Returns whether every result and event of the log has had its outcome. */
  boolean isDrained() {
    return !client.hasOpenResults() && client.getDeliveredEventStep() == venue.log.getLastStep();
  }

  void verifyAgainstLog() {
    ledger.verifyAgainstLog(requestCount);
  }
}
