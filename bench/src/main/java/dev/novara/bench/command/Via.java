package dev.novara.bench.command;

/** The interface through which a benchmark sends its workload. */
enum Via {
  LANES,
  /** This and FIX have one session for each firm, through the gateways. */
  BINARY,
  FIX
}
