# A paused `key replace` overwrote a newer key with a revoked one

- **Found by:** reading.
- **Symptom:** `key replace --lane 1` blocked on its output while `lane revoke` ran. Both exited with 0, and the replicas refused `lane1.key`.
- **Cause:** Each command wrote the key that it had chosen, whatever the file held by then. So did `lane grant` and `firm add`.
- **Fix:** `KeyDirectory.updateKey` compares the key steps under the lock of `public.keys`, and keeps a later key. It fails if the directory records a later revocation without a key.
  A lock for the whole command was not built, because a paused replacement would then prevent a revocation.
- **Cost:** A command that is paused inside that write makes others fail after 10 s.
- **Test:** `KeyDirectoryTest.pausedReplacement*`. Both fail without the comparisons. The symptom is gone on real processes.
