# A firm whose import was interrupted could never log on without the store

- **Found by:** an independent model tester.
- **Symptom:** After the loss of a store during its import, each Logon of an unfinished firm was closed, also with a new cache and with `--accept-data-loss`.
- **Cause:** The mark of the incomplete import is in the log, and only the import cleared it.
- **Fix:** A gateway that was started with that option discards such an import at the firm's Logon, unless the import has advanced since the gateway caught up.
- **Rejected:** To discard it at any Logon with ResetSeqNumFlag. An engine that resets daily would erase its orders while the importing gateway restarts.
- **Cost:** The firm must log on at that gateway first.
- **Test:** `StoreImportTest.anInterruptedImportIsDiscardedOnlyIfTheOperatorAcceptsItsLoss`.
