# A hung close of an archived file blocked replays of the log

- **Found by:** an independent model tester of the archive.
- **Symptom:** The archive hung after a replay of pruned steps had ended. 35 s later a `tail` of unpruned steps got nothing.
- **Cause:** The idle replayer blocked in close(2) without `isReadingArchive`, so the scheduler gave it each new replay.
- **Fix:** The close sets that flag, and waits until no other replayer accesses the archive.
- **Cost:** While one replayer is blocked, the other keeps its book's memory.
- **Open:** A blocked close and one running replay of pruned steps occupy both replayers, as [two running replays](hung-archive-blocks-live-work.md) do. By reading, the scheduler can also assign a replay if it tested the flag just before the close began.
- **Test:** `HungArchiveTest.closeOfAnIdleReplayersArchivedFileBlocksNoReplayOfTheLog`.
- **Reproduction:** The tester's case now passes on real processes.
