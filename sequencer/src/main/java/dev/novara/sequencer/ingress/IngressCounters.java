package dev.novara.sequencer.ingress;

import dev.novara.platform.process.Counters;
import org.agrona.concurrent.status.AtomicCounter;

/** The counters of one ingress thread. */
final class IngressCounters {
  final AtomicCounter gateways;
  final AtomicCounter sessions;
  final AtomicCounter binds;
  final AtomicCounter requests;
  final AtomicCounter busyResponses;
  final AtomicCounter batches;
  final AtomicCounter recordBytes;

  IngressCounters(Counters counters, int shard) {
    gateways = counters.getCounter("ingress_gateways", "shard", shard);
    sessions = counters.getCounter("ingress_sessions", "shard", shard);
    binds = counters.getCounter("ingress_binds_total", "shard", shard);
    requests = counters.getCounter("ingress_requests_total", "shard", shard);
    busyResponses = counters.getCounter("ingress_busy_total", "shard", shard);
    recordBytes = counters.getCounter("ingress_record_bytes_total", "shard", shard);
    batches = counters.getCounter("ingress_batches_total", "shard", shard);
  }
}
