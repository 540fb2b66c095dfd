# `backup` of a conflicting replica brought a lost history back

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** After a restore, a backup of a directory from before it exited with 0. Its restore lacked a FINAL order, and had two lost
  ones.
- **Cause:** The conflict is only in the replica's memory, and its last step can be ahead of the venue's.
- **Fix:** `backup` requires a synced replica, and the generation that the synced replicas serve. A stopped directory must not be final
  beyond the running replicas.
- **Test:** `BackupFinalityTest.refusesADirectoryFromBeforeARestore`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
