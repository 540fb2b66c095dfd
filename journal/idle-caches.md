# The first request after an idle spell

## Problem

At 50 requests a second, 46-76% were answered BUSY, against about 1% at 20,000. None was late. Counters around lone
rounds at 100 requests a second showed two causes: half or more of the requests became visible after the cutoff had
passed them, and the rest needed over 10 µs in the round and lost to a guard. After 10 ms without use, the code and
its address translations are no longer cached on either side.

## Options

One run each, at 100 requests a second, on a machine that changes from run to run.

| Change | Result |
|---|---|
| The idle client touches its next slot | 74% BUSY, as before: data is not the main cost |
| The idle sequencer applies and undoes an order | 71% BUSY; the senders were still too slow |
| Moving the cutoff to just before a lone request's timestamp | 85-100% BUSY. The method never ran in warm-up, so it was interpreted and took 20 µs. Compiled, it cost the 1 µs that it gained. Removed. |
| `offer` stages, discards, reads the clock and stages again after 200 µs of idleness | Requests missed by the sweep: from 43-65% to 3-14% |
| An empty round on the real engine | Round of 3.4 µs: the loops over requests never ran. Removed. |
| A whole round on a scratch engine every 20 µs, and an undone order on the real book | Round of 2.9 µs |
| A cutoff that trails less when idle | No gain, and more requests missed. Removed. |

With the two changes that were kept, `quiet.toml` answers 12-21% BUSY at 50 requests a second. That is still a miss: the
request's own book lines and slot page remain cold. A client must retry on BUSY in any case.

The scratch engine was removed later: a dry run of a limit order, a cancel, a replace or a trade on the real engine reaches the same code.
[The lean round](lean-round.md#wrong-guesses) has what went wrong on the way.
