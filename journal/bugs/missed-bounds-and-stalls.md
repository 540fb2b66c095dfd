# Late answers, and revocations without a crash (open)

**Found by** the project's own benchmarks, and by reading.

| Case | Cause | State | Test in `KnownIssuesTest` |
|---|---|---|---|
| The host stops every responder | No process can move the cutoff | No fix in software | `responseIsOnTimeWhileTheHostStopsAllResponders` |
| Three disks stall | No quorum has flushed, so a notice would be false | No fix in software; the client gets FINALITY_DELAYED | `finalityIsOnTimeWhileThreeDisksStall` |
| The active sequencer is paused or cut off, or starves for longer than the settle time | Its last answered steps are only in its own memory | No fix: a successor cannot tell it from a crashed one, and gives the same step numbers to other requests | `stallOfTheActiveSequencerRevokesNothing` |

A standby on the same host could read those steps if the step queue were in shared memory; that was not built. [Shorter stalls](stalled-replicas-depose-sequencer.md) revoke nothing.
