# An outage ended the recovery of an imported firm

- **Found by:** `UpgradedOrdersTest`, which failed twice on an overloaded host. Its gateway's log was not kept, so the cause is from reading.
- **Symptom:** After the import of a store, a firm's day orders did not expire, although a close had preceded it.
- **Cause:** The gateway started one owner for that work. An owner ends if it cannot bind or commit for some seconds, and only the firm's next Logon started another.
- **Fix:** The gateway starts another owner once its cache is current again.
- **Cost:** None.
- **Test:** `StoreImportTest.theRecoveryOfAnImportedFirmContinuesAfterAnOutage`, which fails without the fix.
