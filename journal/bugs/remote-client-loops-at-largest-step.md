# A remote client loops for ever at the largest step number

- **Found by:** `bin/fuzz all 30` on `402fd8e9`, as a timeout of `RemoteClientFuzzer` in `RemoteDispatcher.endFinalEntries`.
- **Cause, from the stack trace:** `getHeadStep` returns `Long.MAX_VALUE` for an empty queue. A bind's reply with that fence step therefore ends entries that do not exist. No correct gateway sends that step.
- **Fix:** Both loops test that their queue has an entry, and the sentinel is gone.
- **Test:** `BinaryInputTest.theLargestFinalStepEndsNoEntryOfAnEmptyQueue`, which failed first.
