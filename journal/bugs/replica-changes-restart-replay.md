# A gateway's changes of replica restarted its replay

- **Found by:** an independent model tester of the feed.
- **Symptom:** On an overloaded host, FIX orders waited 13 s to over 60 s after a pause or a feed outage.
- **Cause:** A replay delivers nothing while it loads a snapshot, and each change of replica discards it. `FeedStallDetector` doubled its timeout until one replay had started, but any delivery reset it to 100 ms.
  The next gap of that length began the series again.
- **Fix:** While the feed has announced final steps that it has not delivered, the detector changes the replica at most once. After that, only the feed client's own timeouts apply, until the backlog is delivered.
- **Second cause:** With that fix alone, a run under load still had five changes and took 66 s. The feed client's `DeliveryMonitor` counted a replay's start as slow delivery, and so left just after it.
  A delivery also reset its limit for the next start. The interval now begins with the first delivery, and one limit for both rules doubles until the backlog is delivered.
- **Rejected:** A timeout that delivery does not reset still discards as much work as one start takes. Never leaving a replica that has announced the step would make an answer wait 10 s for one stalled applier.
- **Cost:** If the next replica stops too while the gateway catches up, the change takes 1 s instead of 0.2 s. A start that takes over 10 s is still discarded once for each doubling.
- **Test:** `FeedStallDetectorTest.aBacklogCausesOneChangeOfReplica`, which counts 15 changes without the fix, and two more cases. The two older cases fail without the detector's timeout, and without its doubling.
  Two cases of `DeliveryMonitorTest` failed before the second fix.
- **Reproduction:** A gateway was paused for 6M steps, under a load of 300,000/s, with two such clusters on four contended CPUs. The wait that remains is the replay's own duration.

| Build | Changes of replica | Wait for the next answer |
|---|---|---|
| Before | 12 and 7, by the detector alone | 43 s, 23 s |
| First fix | 5 and 5; one run not counted | 66 s, 68 s, 88 s |
| Both fixes | 2, 2 and 1 | 42 s, 42 s, 19 s |

Only the 23 s and the 19 s are of simultaneous runs, and the host's load varied between the others.
