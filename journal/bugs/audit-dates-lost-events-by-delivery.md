# The audit takes a lost event for a kept one if it is delivered after the restore (open)

**Found by** `bin/audit --restore --seed 2 --duration-s 12` on fdee6f3, on eight CPUs of a loaded machine. The run failed P4, CALLBACKS and POSITIONS for lane 0, and was not repeated.

**How it showed.** A client opened the old lane directory 1.7 s before the second restore, and first polled 2.1 s after it. It delivered events of step 251,152, which were final
in the old history. It then got `HistoryDivergedException` with the right step, 201,750, and resumed from the next one. The checker reported each replayed event as a changed one.

**Cause.** From the lane's record and by reading: `LaneChecker.startReplay` discards what a restore removed by the time of its delivery, so it kept those events and compared the
new history with them. The client did what its guide says.

**Fix.** Not attempted. The checker should date an entry by its epoch's incarnation.

**Test.** None.
