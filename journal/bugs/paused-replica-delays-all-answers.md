# One paused replica delays FIX answers by over a second (open)

**Found by** an independent model tester of the FIX gateway's fixes, on 94c4053.

**How it showed.** While the replica that supplies the feed was paused, New and Canceled took 1.0 to 1.5 s, against 0.03 to 0.07 s in 0.4.0. No bound is promised for them.

**Cause.** Each answer now waits for the feed (`fix-acknowledgement-time.md`), which leaves a silent replica after 1 s.

**Fix.** Not attempted. The gateway could change the replica once an awaited step has been final in the lane for a few finality bounds.

**Test.** None.
