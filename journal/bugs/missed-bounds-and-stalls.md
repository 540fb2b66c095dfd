# Late answers, and revocations without a crash (open)

**Found by** the project's own benchmarks, and by reading.

| Case | Cause | State | Test in `KnownIssuesTest` |
|---|---|---|---|
| The host stops every responder | No process can move the cutoff | No fix in software | `responseIsOnTimeWhileTheHostStopsAllResponders` |
| Three disks stall | No quorum has flushed, so a notice would be false | No fix in software; the client gets FINALITY_DELAYED | `finalityIsOnTimeWhileThreeDisksStall` |
| The active sequencer stalls for an election timeout | The successor adopts only the replicas' logs | Not attempted | `stallOfTheActiveSequencerRevokesNothing` |

Benchmarks also revoked results while only the replicas were starved. `ReplicaStallScenarioTest` pauses three to five replicas for up to 13 election timeouts in the simulator, and
nothing is revoked, so that cause is still unknown. It has not been tried on a spinning cluster with loaded CPUs.
