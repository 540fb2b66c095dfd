# The audit took a lost event for a kept one if it was delivered after the restore

**Found by** `bin/audit --restore --seed 2 --duration-s 12` on fdee6f3, on eight CPUs of a loaded machine. The run failed P4, CALLBACKS and POSITIONS for lane 0.

**How it showed.** A client opened the old lane directory 1.7 s before the second restore, and first polled 2.1 s after it. It delivered events of step 251,152, which were final
in the old history. It then got `HistoryDivergedException` with the right step, 201,750, and resumed from the next one. The checker reported each replayed event as a changed one.

**Cause.** `LaneChecker` dated a callback by its delivery. The seed passed on 85dd046, because it depends on timing. With one recorder paused across each restore, a run without other faults failed
the same three promises, and RESTORE for FINAL notices that were delivered late. The client did what its guide says.

**Fix.** For each lane, a restore takes effect at the first idle poll, start, resume or divergence after it. Until then the client can still read its old lane directory, and afterwards it cannot.
A start is now dated by its beginning. `--restore` pauses a recorder across half of the restores. Dating by the epoch was rejected: two restores of one backup use the same epochs.

**Test.** `DoctoredRestoreTest.acceptsLostStepsThatAStalledClientDeliversAfterTheRestore`. The same record with an idle poll before those steps is still rejected.
