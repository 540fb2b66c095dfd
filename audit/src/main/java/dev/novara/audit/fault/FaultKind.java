package dev.novara.audit.fault;

/** The faults of docs/audit.md, each with its relative frequency. */
enum FaultKind {
  KILL_SEQUENCER(4),
  KILL_REPLICA(3),
  KILL_GUARD(1),
  KILL_GATEWAY(8),
  KILL_CLIENT(2),
  CRASH_IN_CALLBACK(3),
  KILL_ALL(1),
  REPLACE_LANE_DIRECTORY(2),
  REBOOT(2),
  LOSE_STATE(3),
  CRASH_IN_RECOVERY(4),
  TERMINATE(2),
  PAUSE_SEQUENCER(4),
  PAUSE_OTHER(4),
  PARTITION_SEQUENCER(5),
  PARTITION_OTHER(3),
  CLOSE_CONNECTIONS(2),
  WIPE(2),
  ROLLBACK(2),
  CORRUPT(2),
  SLOW_DISK(2),
  FULL_DISK(2),
  BLOCK_THREE_DISKS(2),
  CLOCK_STEP(1),
  TRUNCATE_LANE(6),
  WRITE_GARBAGE(8);

  final int weight;

  FaultKind(int weight) {
    this.weight = weight;
  }
}
