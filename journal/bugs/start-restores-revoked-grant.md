# A start during `lane revoke` gave the lane back to the former user

- **Found by:** an independent model tester of the fixes to keys and grants.
- **Symptom:** A guard restarted while the command ran. The former user could write the lane's new files, and traded as the next owner's firm.
- **Cause:** A start read the grant, looked its user up, and then opened the files to that user, with no lock against the command. The retry after an outage of the name service read the grant again, but the command ends it only after it has replaced the files.
- **Fix:** Both hold `lane-N.grant-lock` in the lane directory, because a start may be unable to write the key directory. A start takes it after the lookup, and reads the grant again.
  After the grant's end, the command also closes a lane directory that a start has created meanwhile.
- **Cost:** Each waits up to 10 s for a paused holder. The command then fails and can be repeated; a start logs the error and does not open that lane.
- **Later:** [A repeated command](repeated-lane-revoke-leaves-access.md) makes up for one that was killed before its pass over such a new directory.
- **Test:** Four in `LaneFileReplacementTest`, from `grantThatEndsDuringTheFirstLookupOfAStartStaysEnded` on. All failed before the fix.
