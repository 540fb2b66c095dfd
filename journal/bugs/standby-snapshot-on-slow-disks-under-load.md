# A standby got no snapshot from slow disks while the venue traded

- **Found by:** an independent model tester of the core.
- **Symptom:** With disks that read a snapshot in 65 s, a restarted standby was still at step 0 after 300 s.
- **Cause:** A replica kept a verification for a requester that had timed out, but then selected a newer snapshot. It takes one each minute.
- **Fix:** A standby gets an already verified snapshot, if that is usable and among the newest three.
- **Cost:** It then applies more blocks. A verification that outlasts three further snapshots is still lost.
- **Test:** `SnapshotMisreadTest.standbyGetsTheVerifiedSnapshotWhileItIsRecent`.
- **Reproduction:** In the tester's case on real processes, the standby now has a snapshot after 142 s.
