# A process kept sending and reading on a revoked lane

**Found by** the model that wrote the grants, by reading; it was a documented limit.

**How it showed.** After `lane revoke`, a process of the user that had mapped the lane's files could go on using them.

**Cause.** The command changed only permissions, and the kernel does not take a mapping back.

**Fix.** The command replaces the lane's request, event and lock files, and makes `lane-N.replaced` one byte longer. Each sequencer polls that length, detaches the lane as it does after damage, and attaches
the new files. The guard's monitor opens them too. The command waits until no sequencer of the host maps a deleted file of the lane. Polling the files' identities was rejected, because that allocates.

**Cost.** One `stat` for each lane every 100 ms on an unpinned thread. The process keeps its read-only mappings of the control and finality files, and so sees step numbers.

**Test.** `LaneRevokeCommandsTest.attachedProcessOfARevokedLaneSendsAndReadsNothing` fails on the code before the fix. `PollReporterTest.clientOfARevokedLaneKeepsNoFirmConnected` covers the monitor. There is no script.
