# Step times follow a clock that all hosts have wrong (open)

**Found by** reading, and reproduced in the simulator.

**How it shows.** A sequencer that starts while all clocks are an hour ahead logs that time, and stays ahead after the correction. A real jump of all clocks by an hour is ignored for an hour.

**Cause.** The cluster has no source of time but its hosts' clocks, and step times never decrease. At the moment of a jump, a real one and an error look alike. `../step-times.md` has the trade-off.

**Fix.** Not attempted.

**Test.** `KnownIssuesTest.stepTimesAreRightAfterAStartOnAWrongClockOfAllHosts` and `stepTimesFollowARealJumpOfAllClocks`, both expected to fail.
