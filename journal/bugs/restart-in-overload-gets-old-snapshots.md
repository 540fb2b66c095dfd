# A sequencer that restarts in an overload gets only old snapshots (open)

- **Found by:** an independent model tester.
- **Symptom:** It was no standby for 30 s.
- **Cause:** A snapshot is as old as its applier's lag, and the restarted process replays the rest before its code is compiled. Its compilers share the replicas' saturated CPUs.
- **Attempt:** [Admission follows the appliers](../applier-lag.md). With a gateway, that keeps them within a few bounds; a restart was not measured there. Without one they may lag by 84M steps. In one such run with five replicas on five CPUs, the sequencer loaded seven snapshots in 7 s, each 2-9M steps after the last, and had not caught up after 22 s.
- **Wrong guess:** That the fetch from the replica's disk is the limit. With a short slice for the read thread, the sequencer was still no standby after 24 s, and that change was dropped. In this run, on a loaded host, the read threads together used 2-7% of a CPU.
  The sequencer's C2 threads got 13-42% of one CPU, each applier about a fifth, and the sequencer never replayed past the next snapshot.
- **Options, not yet tried:** CPUs of their own for a starting sequencer's compilers. A tighter limit would cost each open what it costs with a gateway.
- **Test:** `ApplierLagTest.withoutAGatewayARestartedSequencerGetsARecentSnapshot` is expected to fail.
