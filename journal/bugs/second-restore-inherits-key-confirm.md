# A second restore inherited the first one's `key confirm`

- **Found by:** reading [the adoption of an earlier restore's epoch start](adopted-epoch-start-of-earlier-restore.md).
- **Symptom:** After a restore and `key confirm`, a key was revoked from another host. The backup was restored again, its first election was interrupted, and one directory of the first restore returned.
  The replicas accepted the revoked key before any `key confirm`.
- **Cause:** The confirmation is the id of the incarnation's first epoch, which the second restore had adopted.
- **Fix:** `restore` clears a confirmation of the generation that it starts from its host's `public.keys`.
- **Cost:** If it cannot write that file, such a restore creates the directories, exits with 2 and names the line to delete.
- **Second fault:** The confirmation held again if that old `public.keys` returned too. The logs and the file then equal those of a cluster that was restored once, confirmed, and restarted before its first step,
  so both must be refused.
- **Second fix:** `confirmed_incarnation` holds the id of the epoch that owns the incarnation's first step, which is the last epoch until that step exists. A replica loads such a confirmation only once that step is final, or while it follows that epoch's sequencer.
  The cost is a second `key confirm` if an election precedes the first step. A key therefore works in an incarnation only through a confirmation of that very incarnation.
- **Rejected:** A second field, `confirmed_epoch`, left every confirmation of release 0.5.0 with the old weakness. With one field, such a confirmation means the incarnation's first epoch, and holds only if that epoch has the first step, as it nearly always has.
  Deriving the key files from the incarnation would need a new file for every firm during an outage.
- **What remains:** Disks that bring back the first restore's steps make its confirmation valid too, so `restore` still clears it; see [two disks of an earlier restore](two-disks-of-an-earlier-restore.md).
- **Test:** `RestoredKeysTest.secondRestoreThatAdoptsTheFirstOnesEpochNeedsItsOwnConfirmation` fails without the fix, and `returnedConfirmationOfAnAdoptedEpochIsRefused` was an expected failure until the second fix.
  They return four directories to force the adoption. The symptom, with one, is gone on real processes.
