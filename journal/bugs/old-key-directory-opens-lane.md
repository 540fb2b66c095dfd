# An old key directory opened a revoked lane until the replicas answered

- **Found by:** reading, when grants became [steps in the log](../lane-grants-in-the-log.md).
- **Symptom:** A host's key directory was replaced by a copy from before `lane revoke`. Each start of a sequencer or guard gave the former user the lane's files. On a host without `operator.key`, they stayed open for ever.
- **Cause:** A start applied the grant's file, and compared it with the log afterwards. The comparison needed the operator's key.
- **Fix:** A start opens nothing. The sequencer asks the replicas for the lane's owner and key step with its own key, and then opens the lanes whose grants are in force.
  The feed port accepts a sequencer for those two queries and the status. A sequencer can read the whole log anyway.
- **Two more cases of the same kind:** An old grant file beside the current `laneN.key` looked like a grant of release 0.5.0, and was logged again. The key step's lowest bit now shows that it has ended.
  A grant whose lane the log gives to another user was only reported, and now stays closed.
- **Cost:** After a reboot, a user can attach only once a quorum is synced. Before that, every request would get BUSY.
- **Rejected, by reasoning:** The sequencer's own book holds the owners too, but not the revocations that replicas know only from `public.keys`, and another thread would have to read it.
  The lane's key as the credential fails after a restore, until `key confirm`.
- **Test:** `GrantedFirmsTest.startOpensAStoredGrantOnlyAfterTheReplicasConfirmIt` found the former user's id on the lane's files before the fix.
