# A refused copy from before the first Logon blocked the latest `store`

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** After a reboot, the copy served one lane while the search of another was late, and then exited. The latest store exited too, as "an old copy, with 13 of 69 commits".
- **Cause:** Since [the search for markers](old-copy-before-first-logon.md), two classes enabled the file in `counters_directory`, and a lane's catch-up ignored the pending searches.
- **Fix:** Each commit decides it, from the unverified lanes and the pending searches. Cost: while a lane's search lacks its key, the reports that are due at each restart have PossResend.
  A searched lane still logs markers, so that a missing key does not stop them all. They caused [another refusal](copy-marker-blocks-unmarked-lane.md).
- **Test:** `GatewayRestartTest.aRefusedCopyFromBeforeAnyLogonDoesNotBlockTheLatestStore`, which failed before the fix.
- **Reproduction:** It passes.
