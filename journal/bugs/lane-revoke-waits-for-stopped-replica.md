# With a replica down, `lane revoke` after a restore left the old key valid for minutes

- **Found by:** an independent model tester of [the fix for parallel commands](parallel-lane-revoke.md).
- **Symptom:** With the first step since the restore in no archive, and one replica stopped, the former user read the lane's orders for 127 to 145 s more.
- **Cause:** The search for the oldest step precedes the revocation, and each probe of a missing step gave the stopped replica ten of the feed's timeouts. `lane grant` and `firm add` run the same search.
- **Fix:** One status query selects the replicas that follow a sequencer, and each probe asks each of them once.
- **Cost:** A replica that fails a probe is not asked again for that step. If it alone has the step, the hosts can choose different keys, as when it stops; each still revokes every old key. One that falls silent during the search adds 5 s to a probe.
- **Test:** `RestoredKeysTest.searchForTheOldestStepDoesNotRetryAStoppedReplica` counts the connections to the stopped replica's port, and failed before the fix.
