# After a restore, `key revoke` on another host left the key valid

**Found by** an independent model tester of the user documents, on 4f839d1.

**How it showed.** A host with the first copy of `public.keys` revoked a key at step 7 and exited with 0, while the replicas' confirmed key step was 11.

**Cause.** That of `revoke-ineffective-after-restore.md`.

**Fix.** The same.

**Test.** `KeyCommandsTest.oldKeyDirectoryReplacesAKeyThatAHostWithAFastClockIssued` fails on the code before the fix. The reproduction passes on 696ae86.
