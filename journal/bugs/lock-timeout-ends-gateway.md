# A disk stall of 500 ms could end the gateway

- **Found by:** a model, by reading.
- **Symptom:** A commit that waits 500 ms for a record's lock fails, and the gateway exits. Nothing is lost. It was not seen on real processes.
- **Cause:** The gateway's own threads never wait for each other's locks. But `Cleaner.processPendingLN` of Berkeley DB JE 18.3.12 takes a record's read lock, and then searches the tree, which can read the disk.
- **Fix:** A commit's lock timeout is 5 minutes, as that of the library's latches is. A commit that waits stops the lanes' heartbeats, as any other stall of the disk does.
- **Test:** `StoreTest.aCommitOutlastsTheDefaultLockTimeout`, in which a cursor holds the lock. It failed before the fix.
