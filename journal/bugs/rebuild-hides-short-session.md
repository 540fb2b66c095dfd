# A rebuild of the book hid a short session, and the sequencer canceled early

- **Found by:** a model's reading of [the fix for a missed session](standby-misses-short-session.md), and then shown in the simulator and on real processes.
- **Symptom:** A leader was cut off with steps that were not final, and rebuilt its book. A silent firm had a short session on the other host. After the lead's return, its orders were canceled within 9.1 s
  of that session if its earlier registration had been revoked, and within 11.9 s if a snapshot covered the new one. The timeout was 16 s.
- **Cause:** A registration counted as new only above the highest step that had registered the firm, even a revoked one. A snapshot shows no registration's step.
  By reading, one that the book applied within the last scan interval before its own epoch was ignored too.
- **Fix:** Only a final registration raises that step, and a rollback or a rebuild reverts the book's record of it. A sequencer ignores only the registrations that it has submitted itself.
  After a snapshot with steps that it never applied, it counts every firm's silence from then on, as after a start. The same runs now cancel after 17.0 and 18.3 s.
- **Cost:** After such a snapshot, a dead firm's cancel is late by the silence that had been counted, if this sequencer leads before another has logged the cancel.
  The snapshots of a log with that session and of one with another step in its place are equal, so one of the two cases must be wrong. An early cancel removes orders that the firm may still take over.
  `DisconnectRebuildTest.snapshotWithNewStepsOfOtherFirmsDoesNotRestartTheTimeout` is expected to fail.
- **Not built:** A snapshot format with each registration's step. A second fetch of the skipped blocks, which can be pruned, and whose length is the reason for the snapshot.
- **Test:** `DisconnectRebuildTest.standbyCountsFromASessionThatItsSnapshotCovers` and `standbyCountsFromASessionAtOrBelowTheStepOfARevokedOne`, which failed before the fix.
