# A request that was answered BUSY became final

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** With a bound of milliseconds and no fault, small rounds of slow steps were followed by a burst of cheap orders. The
orders of the next milliseconds were reported BUSY, and were final steps.

**Cause.** `RoundPlanner.chooseCutoff` works from predicted times, and put the cutoff 1 to 3 ms ahead of the clock. Clients adopted it.
Responders assume a lead of at most 2^20 ns, so they read the same word as 39 hours old, committed an earlier cutoff, and applied the requests between the two.

**Why no check saw it.** The planner admits only what fits in the bound, so the lead exceeds 2^20 ns only under a bound of several milliseconds.
The simulator's bound is 0.5 ms, its steps take no simulated time, and its rings hold at most 64 requests. The audit sends no burst of hundreds of
requests after a phase of slow steps.

**Fix.** `DecisionWriter.tryCommit`, the only writer of the word, now chooses the cutoff itself. It is at least the last one plus a tick and 1 ns for each step,
and a proposal counts only up to one bound, or 2^19 ns, ahead of a clock read. If even the minimum would lead by over 2^20 ns, the attempt loses.
Clamping to the clock was rejected by calculation: under overload at 5 µs the planner leads by about 1 µs on purpose, and the next round would need a second compare-and-set.

The other truncated fields were compared with their ranges. The slack was wrong too (`slack-above-2ms-ignored.md`). A stamp of the tail word covers 64 units
on each side of the cutoff, which the new limit of one bound respects. The closed interval is clamped to its field, and the step field is extended from a base that is renewed at half its range.

**Cost.** Two comparisons in each commit, and no further clock read. `changed-slot-gives-wrong-response.md` has the measurement.

**Test.** `CutoffLeadTest` makes responses slow on a manual clock, for bounds from 5 µs to 1 s. Its case of 20 ms and 6 µs failed before the fix, with a cutoff that decreased.
The reproduction passed on 90f9340, but it depends on timing. The simulator's fault `SLOW_STEPS` shows it as `BUSY_APPLIED` in 4 of 400 seeds with the limit of the lead removed (`CUTOFF_FAR_AHEAD_OF_CLOCK`).
That needed larger blocks too: the simulator's rounds had at most 7 steps, and the planner samples none below 6.
