# `trades --directory` and `export` failed beside a `prune`

- **Found by:** two independent model testers. With a slow reader of the output, it repeated each time on real processes.
- **Symptom:** Exit code 2 and `no such file or directory` for a segment.
- **Cause:** The command lists the segments once, and opens each when it reaches it.
- **Fix:** A segment that has left the directory is read from the archived file with the same sequence, salt and base. The first listing is repeated if a file leaves during it.
- **Test:** `LogArchiveTest.readerOfTheFilesSurvivesAPruneAtAnyOperation`, which fails without the fix.
