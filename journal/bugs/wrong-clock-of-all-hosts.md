# Step times follow a clock that all hosts have wrong (open)

**Found by** reading, and reproduced in the simulator.

**How it shows.** A sequencer that starts while all clocks are an hour ahead logs that time, and stays ahead after the correction. A real jump of all clocks by an hour is ignored for an hour.

**Cause.** The cluster has no source of time but its hosts' clocks, and step times never decrease. At the moment of a jump, a real one and an error look alike. `../step-times.md` has the trade-off.

**No fix is possible.** Each case has a twin with the same readings of every clock, in which the present behavior is right:

| Case | Its twin |
|---|---|
| A start while all clocks are an hour ahead | A start an hour later. The logged times then cannot go back without breaking the order of the record. |
| All clocks really jump ahead, because their source was an hour behind | Their source becomes an hour ahead. Following that jump would leave the times wrong for two hours after its correction. |

`CLOCK_BOOTTIME` would identify one real jump, a suspension of the host by its own kernel. Servers do not suspend, and a paused virtual machine does not show in it, so that was not built.

**Test.** `KnownIssuesTest.stepTimesAreRightAfterAStartOnAWrongClockOfAllHosts` and `stepTimesFollowARealJumpOfAllClocks`, both expected to fail.
