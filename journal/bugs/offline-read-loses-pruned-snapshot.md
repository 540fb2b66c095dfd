# `trades --directory` lost its first snapshot to a concurrent `prune`

- **Found by:** a model review of [the fix for segments](offline-read-fails-beside-prune.md).
- **Symptom:** After the operator had emptied the archive, a read beside a `prune` exited with 2: "steps 3503 to 7456 are missing from the directory and its archive".
- **Cause:** A snapshot that left the directory between its listing and its opening counted as deleted. An archived one counted only if it preceded the log that the command had opened.
- **Fix:** `ArchiveFallbackDisk` also records the snapshots at the start, and reads one that has left from the archived file with the same position and epochs. **Cost:** one more read of each snapshot's header.
- **Test:** `StoredFeedTest.readerSurvivesAPruneOfItsFirstSnapshotAtAnyOperation`, whose second case failed before the fix.
- **Reproduction:** On real processes, with the opening of the snapshot blocked during the `prune`, the output now equals the feed's.
