# A start erased the last copies of readable final blocks

- **Found by:** an independent model tester. Release 0.6.0 has it too.
- **Symptom:** One replica had the only copies of 100 final orders, and two defects: one in an early block that lagging peers had, and one in a block that was never final. Its start cut the log at step 16 of 127, and the compaction erased the rest. A forced election kept 20 of 120 orders.
- **Cause:** Damage to a block that is not final needs a cut, and each cut ended at the first defect of all. A running replica did the same, also if it had to truncate to a damaged block.
- **Fix:** These cuts now end before the block that needs them, as that of [a forced election](forced-election-cuts-at-earlier-damage.md) does. Earlier damage to final blocks waits for its scheduled repair. A segment that was cut at a defect is not compacted, so no cut erases a stored block: later segments already went to the archive.
- **Cost:** Such a segment keeps its padding, up to 64 MiB, until it is pruned. No format or election rule has changed.
- **Limit:** A scheduled repair still cuts at the first defect, while four replicas vote. Blocks behind a damaged one that the replica does not record as final leave the log too. In both cases they stay in their files, but no peer can fetch them.
- **Test:** `DamageCutTest`, which failed before the fix. The tester's script on real processes now keeps all 120 orders.
