package dev.novara.cluster.launch;

/** The counters of the replication code that the launcher and {@code status} interpret. */
public final class CounterNames {
  /** Grows while a gateway's session thread runs and its store commits. */
  public static final String GATEWAY_CYCLES = "gateway_cycles_total";

  public static final String ACTIVE = "active";
  public static final String EPOCH = "epoch";
  public static final String REPLICA_STATE = "replica_state";

  /** The value of {@link #REPLICA_STATE} for a synced replica. */
  public static final long SYNCED = 2;

  public static final String LAST_STEP = "last_step";
  public static final String FINAL_STEP = "final_step";
  public static final String STANDBY_LAG = "standby_lag_steps";
  public static final String LATE_FINALITY = "late_finality_total";
  public static final String FINALITY_MAX = "finality_max_nanos";
  public static final String SYNCED_REPLICAS = "synced_replicas";
  public static final String DISK_FULL = "disk_full";
  public static final String CONFLICTING_LOG = "conflicting_log";
  public static final String CLIENT_LANES = "client_lanes";
  public static final String LANE_DIRECTORY_ID = "lane_directory_id";
  public static final String LANE_CLIENT_STATE = "lane_client_state";

  /** The value of {@link #LANE_CLIENT_STATE} for a client that sends requests. */
  public static final long SENDING = 2;

  public static final String STALL = "stall";

  private CounterNames() {}
}
