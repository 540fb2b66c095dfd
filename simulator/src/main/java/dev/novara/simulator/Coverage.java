package dev.novara.simulator;

/** Counts what the runs exercised, to show that their checks were not vacuous. */
@SuppressWarnings("EnumOrdinal") // The counts are never stored.
public final class Coverage {
  /** What is counted. */
  public enum Event {
    SIMULATED_MILLISECONDS,
    PREEMPTIONS,
    FINAL_RESULTS,
    REVOKED_RESULTS,
    BUSY_RESPONSES,
    FINAL_EVENTS,
    REVOKED_EVENTS,
    LONG_ORDERS,
    FINAL_CONTROLS,
    FINAL_GATEWAY_RECORDS,
    LOST_ROUNDS,

    ELECTIONS,
    GUARD_COMMITS,
    FINAL_EPOCHS,
    LOG_TRUNCATIONS,
    PEER_CATCH_UPS,
    SNAPSHOT_INSTALLS,
    BACKFILLS,
    ZEROED_SEGMENTS,
    REPLICA_SYNCS,
    DAMAGED_LOGS,
    BOOK_REBUILDS,
    KILLS_INSIDE_A_DUTY_CYCLE,
    CLIENT_MOVES,
    OPERATOR_OVERRIDES,
    RESTORES,
    REFUSED_DISKS,
    DISCONNECT_CANCELS,
    PERSISTENT_HUNG_DISKS,
    PERSISTENT_SILENT_REPLICAS,
    PERSISTENT_SLOW_FLUSHES
  }

  private final long[] eventCounts = new long[Event.values().length];
  private final long[] faultCounts = new long[Fault.values().length];

  public long getCount(Event event) {
    return eventCounts[event.ordinal()];
  }

  public long getCount(Fault fault) {
    return faultCounts[fault.ordinal()];
  }

  void increment(Event event) {
    add(event, 1);
  }

  void increment(Fault fault) {
    faultCounts[fault.ordinal()]++;
  }

  void add(Event event, long count) {
    eventCounts[event.ordinal()] += count;
  }

  synchronized void addAll(Coverage other) {
    for (int index = 0; index < eventCounts.length; index++) {
      eventCounts[index] += other.eventCounts[index];
    }
    for (int index = 0; index < faultCounts.length; index++) {
      faultCounts[index] += other.faultCounts[index];
    }
  }
}
