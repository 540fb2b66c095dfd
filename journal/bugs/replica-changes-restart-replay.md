# A gateway's changes of replica restarted its replay

- **Found by:** an independent model tester of the feed.
- **Symptom:** On an overloaded host, FIX orders waited 13 s to over 60 s after a pause or a feed outage.
- **Cause:** A replay delivers nothing while it loads a snapshot, and each change of replica discards it. `FeedStallDetector` doubled its timeout until one replay had started, but any delivery reset it to 100 ms.
  The next gap of that length began the series again.
- **Fix:** While the feed has announced final steps that it has not delivered, the detector changes the replica at most once. After that, only the feed client's own timeouts apply, until the backlog is delivered.
- **Rejected:** A timeout that delivery does not reset still discards as much work as one start takes. Never leaving a replica that has announced the step would make an answer wait 10 s for one stalled applier.
- **Cost:** If the next replica stops too while the gateway catches up, the change takes 1 s instead of 0.2 s.
- **Test:** `FeedStallDetectorTest.aBacklogCausesOneChangeOfReplica`, which counts 15 changes without the fix, and two more cases. The two older cases fail without the detector's timeout, and without its doubling.
