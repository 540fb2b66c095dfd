# One wrong bit in one read of a snapshot gave a wrong book

- **Found by:** an independent model tester that followed up leads from reading.
- **Symptom:** A standby's book had a quantity of 777,776 instead of 777,777, and its fill was reported FINAL.
- **Cause:** One pass verified the file, and a second, unverified one loaded or sent it. The prefix was decoded from a third read.
- **Fix:** `SnapshotFile` is read in order, and computes the checksum over the bytes that it returns, the prefix included. A load that does
  not match takes the next snapshot. A transfer ends without its last chunk. It costs one more CRC pass.
- **Test:** `SnapshotMisreadTest` flips a bit in each read of a load and of a transfer. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
