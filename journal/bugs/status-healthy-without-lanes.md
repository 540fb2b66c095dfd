# `status` was HEALTHY after the lane directory was deleted

- **Found by:** an independent model tester of the fixes to keys and lanes.
- **Symptom:** No client could attach, and `status` exited with 0.
- **Cause:** The fix for [deleted files](status-unavailable-after-shm-removal.md) looked only at the counters file.
- **Fix:** `status` compares the control file of each running local sequencer with the one that it maps. Another host cannot see that.
- **Test:** `ProcessObservationTest.sequencerIsMarkedIfItsLaneDirectoryIsDeletedOrReplaced`. It fails with the fix removed.
- **Reproduction:** The script passes on d9e489f.
