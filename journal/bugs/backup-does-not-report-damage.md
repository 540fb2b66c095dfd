# `backup` found a damaged file, and the replica did not repair it

- **Found by:** an independent model tester, for a snapshot. A segment has the same cause.
- **Symptom:** Each backup of that replica failed, while `status` was healthy.
- **Cause:** `backup` reads the directory in its own process. A running replica reads an old file only if a client needs it.
- **Fix:** `backup` then sends the existing SNAPSHOT request, which a replica's key now permits. With such a key, the replica also verifies its snapshots and its final blocks in the background, and repairs them as after any other read.
- **Rejected:** A periodic verification would read the whole directory during trading. A request that names the file would change the feed protocol.
- **Cost:** After a failed backup, the replica reads its directory once, one snapshot and one segment at a time.
- **Limit:** `inspect` has no key, and tells no replica. A deleted segment without blocks is noticed only by a start. A segment whose read fails with an I/O error is only logged.
- **A gap in the first fix:** An independent model tester showed that the verification skipped a deleted segment, although `backup` announced a repair. It now counts as damage from its first block on (`DamageTest.segmentThatARequestedVerificationMissesIsRepaired`).
- **Test:** `DamagedReplicaBackupTest`, on real processes, and `ApplierTest.requestWithAReplicaKeyMakesItVerifyAnOlderSnapshot` failed before the fix. `DamageTest.requestedVerification*` cover the segments.
