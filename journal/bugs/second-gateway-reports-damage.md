# A second gateway could call a store in use damaged

- **Found by:** a model, by reading.
- **Symptom:** Its message advised moving the live store away.
- **Cause:** The check of the last log file ran before Berkeley DB's lock, and could read a commit that was being written.
- **Fix:** The store takes a lock of its own first.
- **Test:** `StoreTest.aSecondGatewayReportsNoDamageInAStoreThatIsInUse`. It fails without the lock.
- **Reproduction:** There is none.
