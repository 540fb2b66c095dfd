# An old order behind a sequence gap was taken for a clock correction

**Found by** an independent model tester of the FIX gateway's fixes, on 94c4053.

**How it showed.** With the firm's clock 10 s ahead, an order that had waited 10 s behind a gap was executed.

**Cause.** It followed the newer gap fill, so its SendingTime went back to about the true time, which `FirmClock` takes for a correction.

**Fix.** Messages with PossDupFlag take no part in that rule, nor, since another tester found that variant, does a SequenceReset without it. It costs nothing.

**Test.** `SessionTimingTest.anOrderBehindAGapFillIsNoClockCorrection`, which failed before the fix.

The reproduction passed on fdee6f3.
