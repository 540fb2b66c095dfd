# Directories that were formatted again started a new log while a survivor was late

- **Finder:** an independent model tester of the known issues.
- **Effect:** Epoch 1 was elected again, with an empty book.
- **Cause:** Four unused directories were an election quorum.
- **Fix:** By the [election rule](two-rollbacks-lose-final-step.md), a first election needs all five, so any survivor is seen. A new cluster with a dead host starts that replica on an empty directory elsewhere.
- **Test:** `IncarnationTest.fourFormattedDirectoriesWaitForTheFifthReplica`. It fails with the old rule.
- **Reproduction:** Holds on real processes.
