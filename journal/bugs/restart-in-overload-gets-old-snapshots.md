# A sequencer that restarts in an overload gets only old snapshots (open)

- **Found by:** an independent model tester.
- **Symptom:** It was no standby for 30 s.
- **Cause:** A snapshot is as old as its applier's lag, and the rest comes from a saturated replica's disk, one request at a time.
- **Attempt:** [Admission follows the appliers](../applier-lag.md). With a gateway, that keeps them within a few bounds; a restart was not measured there. Without one they may lag by 84M steps. In one such run with five replicas on five CPUs, the sequencer loaded seven snapshots in 7 s, each 2-9M steps after the last, and had not caught up after 22 s.
- **Options, not yet tried:** Several open fetches, or a short slice for the replica's read thread. A tighter limit would cost each open what it costs with a gateway.
- **Test:** `ApplierLagTest.withoutAGatewayARestartedSequencerGetsARecentSnapshot` is expected to fail.
