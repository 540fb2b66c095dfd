package dev.novara.bench.command;

/** The interface through which a benchmark sends its workload. */
enum Via {
  LANES,
  /** One session for each firm, through the gateways. */
  BINARY
}
