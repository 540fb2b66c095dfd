# A copy of a busy day's archive did not show its last steps as final

- **Found by:** an independent model tester of the operator's tools, on real processes, in 9 of 10 archives.
- **Symptom:** After `close`, a prompt `snapshot` and `prune`, `trades --directory COPY --to` refused the step of the close.
- **Cause:** The group that records the last flush as final went to the next segment. Only a compaction added one, and a dense segment is not compacted.
- **Fix:** If all flushed blocks are final, that group is written before the segment closes, also beyond its size limit. It costs one flush, and only on an idle log.
- **Not built:** Taking a `.range` file as proof. A closed segment can still hold truncated blocks, which would then count as final.
- **Test:** `LogArchiveTest.segmentThatAnIdleLogClosesShowsItsLastStepAsFinal`, which failed before the fix.
- **Reproduction:** It passes.
