# `status` was HEALTHY while the guards mapped a deleted lane directory

- **Found by:** an independent model tester of the operator's tools, in 3 of 3 runs.
- **Symptom:** After a deletion of the lane directory, `status` named only the sequencers. Once they were restarted it exited with 0, although no guard served the new directory.
- **Cause:** Only sequencers published the id of their lane directory, and only theirs was compared with the control file.
- **Fix:** Guards publish `lane_directory_id` too, and `status` checks them in the same way.
- **Test:** `ProcessObservationTest.guardIsMarkedIfItsLaneDirectoryIsDeletedOrReplaced`, which failed before the fix. The tester's script passes with it.
