# A second restore inherited the first one's `key confirm`

- **Found by:** reading [the adoption of an earlier restore's epoch start](adopted-epoch-start-of-earlier-restore.md).
- **Symptom:** After a restore and `key confirm`, a key was revoked from another host. The backup was restored again, its first election was interrupted, and one directory of the first restore returned.
  The replicas accepted the revoked key before any `key confirm`.
- **Cause:** The confirmation is the id of the incarnation's first epoch, which the second restore had adopted.
- **Fix:** `restore` clears a confirmation of the generation that it starts from its host's `public.keys`.
- **Cost:** If it cannot write that file, such a restore creates the directories, exits with 2 and names the line to delete.
- **What remains:** The confirmation holds again if that old `public.keys` returns too. The logs and the file then equal those of a cluster that was restored once, confirmed, and restarted before its first step,
  whose keys must work. A fix needs a new value in `public.keys`, such as the id of the epoch that has the incarnation's first step. It was not built.
- **Test:** `RestoredKeysTest.secondRestoreThatAdoptsTheFirstOnesEpochNeedsItsOwnConfirmation` fails without the fix, and `returnedConfirmationOfAnAdoptedEpochIsRefused` is expected to fail.
  They return four directories to force the adoption. The symptom, with one, is gone on real processes.
