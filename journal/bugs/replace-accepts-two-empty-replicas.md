# A replacement revoked the last copy of a final step

- **Found by:** an independent model tester.
- **Symptom:** Beside two empty replicas, `member replace` revoked the only replica that had a final step.
- **Cause:** If the target did not answer, any four answers sufficed.
- **Fix:** None of the four may be empty. `--accept-data-loss` keeps a way to replace a replica that is lost for good.
- **Cost:** After a power loss and the loss of two disks, the replacement needs that option.
- **Test:** `AbsenceCheckTest.unreachableTargetIsReplacedBesideFourReplicasOnlyIfNoneIsEmpty`.
