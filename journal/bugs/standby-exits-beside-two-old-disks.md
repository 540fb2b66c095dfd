# A standby exits beside two disks from before a restore

- **Found by:** `novara simulate --seed 7000512` on `402fd8e9`, one of 800 seeds.
- **Symptom:** In a restored cluster, two replicas were rolled back to their restored state, and became synced again. Two others then returned with directories from before the restore.
  When the second had started, a standby exited with "the replicas are of another incarnation than step 591". The simulator ends a run at such an exit, so the rest was not checked.
- **Cause:** An independent model tester found it, and showed it on real processes. The sequencer exits if three replicas hold an incarnation that contradicts its final history. The third was the last status of a replica that the standby no longer heard, and that had been rebuilt since.
- **Fix:** The exit needs a further status from each of three holders, after the last change of any. Until then they are no members, so they grant nothing.
- **A standby that starts meanwhile,** from reading: it can select the old incarnation, but takes no final position from it. A restarted replica reports and serves no final block until a sequencer has announced one, and the silent replica grants no election.
- **Cost:** A real contradiction ends the process one status later.
- **Test:** `IncarnationTest.staleStatusOfARebuiltDiskEndsNoStandby`, which failed before the fix, and `standbyExitsWhileThreeReplicasKeepReportingAnOlderIncarnation`.
