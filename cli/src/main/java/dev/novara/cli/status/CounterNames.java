package dev.novara.cli.status;

/** The counters of the replication code that the launcher and {@code status} interpret. */
public final class CounterNames {
  public static final String ACTIVE = "active";
  public static final String EPOCH = "epoch";
  public static final String REPLICA_STATE = "replica_state";

  /** The value of {@link #REPLICA_STATE} for a synced replica. */
  public static final long SYNCED = 2;

  static final String LAST_STEP = "last_step";
  static final String FINAL_STEP = "final_step";
  static final String STANDBY_LAG = "standby_lag_steps";
  static final String LATE_FINALITY = "late_finality_total";
  static final String FINALITY_MAX = "finality_max_nanos";
  static final String SYNCED_REPLICAS = "synced_replicas";
  static final String DISK_FULL = "disk_full";
  static final String CONFLICTING_LOG = "conflicting_log";
  static final String CLIENT_LANES = "client_lanes";
  static final String STALL = "stall";

  private CounterNames() {}
}
