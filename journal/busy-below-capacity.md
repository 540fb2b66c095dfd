# BUSY below capacity, by cause

## Problem

At 2M/s the round thread has time to spare, yet the open's flow got 2-15% BUSY, `old_targets` 22% and `deep_book` 42%. The aims were 5% on those flows, 3% for the open at 5M/s, and 1.25 times its goodput.
[The time budget](time-budget.md#the-round-on-its-worst-flows-f3b245cf) has the causes. The planner's cutoff sheds while the mean round commits over 1 µs before a guard would, so the planner looked too cautious.

**It is not. No change to the round outside the book gained more than the noise, and none is kept.** Each variant moved BUSY from one cause to another.

## Method

The figures are of `scripts/compare-rounds` with `timeline=true` on 20 virtual CPUs of a Zen 5. One engine changed its variant at random every millisecond, with a planner for each, and each BUSY request counted for the variant of its timestamp.
BUSY is in percent, without the requests that met no sweep for 8 µs. Variants that change nothing differ by about 0.5 points at 5M/s, 0.3 at 2M/s, and 2% of the goodput. The host's state changes between runs, so each cell begins with its own reference.

## Deciding later (`63dc222c`, `84e56219`)

A *late cutoff* is a second compare-and-set after the slots are loaded, when the clock and the batch are known. It sheds only the oldest requests, as many as the deadline needs, and the round then applies all others.

| Variant | `open`, 5M/s | `open`, 2M/s | `old_targets`, 2M/s |
|---|---|---|---|
| A planned cutoff 1 µs earlier, and a late one with a reserve of 200 ns; of 500 ns | 20.0 to 22.8; 24.8 | 5.3 to 7.3; 6.6 | |
| The second without a notification | 20.0 to 23.1 | 5.3 to 6.8 | |
| The usual planned cutoff, and a late one that counts the takers and always moves up to the oldest open request, with a reserve of 0; of 200 ns | 14.3 to 15.6; 15.7 | | 13.5 to 14.7; 14.8 |
| No step capacity, so a round runs until a guard really wins | 20.0 to 20.0 | 5.3 to 5.4 | |
| A planned cutoff 300 ns earlier | 14.3 to 14.7 | | 13.5 to 14.3 |
| The same 200 ns later | 6.7 to 7.2 | 2.5 to 2.9 | |
| A recovery from a stall that sheds 400 ns less | 14.3 to 14.8 | | 13.5 to 13.5 |
| A cutoff up to the sweep, instead of 100 ns before it | 6.7 to 6.5; 9.1 to 9.7 | 2.5 to 2.6 | 19.6 to 19.7 |

With the first row's reserve of 500 ns, the planned cutoff shed 5.4 points instead of 10.4. But recoveries shed 7.1 instead of 2.9, and full rounds with their late cutoffs 9.1 instead of 2.5. The rounds also grew by 250 ns, because they held more steps and a second commit.

Trying the requests of a lost round again was not built. A guard moves the cutoff 2.5 µs ahead, and a sweep comes at an age of 1.6-2.1 µs, so the guard has answered all of them.

## Shorter rounds (`63dc222c`, `84e56219`)

| Variant | `open`, 5M/s | `open`, 2M/s | What the stages showed |
|---|---|---|---|
| Each lane's next slot is loaded after the tails, to save a round of misses; its next two | 20.0 to 28.7; 34.6 | 5.3 to 8.8; 9.6 | The loads took 260 and 390 ns longer at 5M/s. |
| The same before the tails | 8.8 to 15.2; 18.6 | 1.7 to 2.4; 3.0 | 180 and 320 ns longer |
| The notification after the book's commit, unless that has maintenance | 6.7 to 7.6 | 2.5 to 2.9 | The next sweep took 100 ns longer. |
| The step queue there too | 6.7 to 6.6 | 2.5 to 2.9 | +2% at 40M/s, which is the noise |
| No clock read before the commit of a short round without a taker | 9.1 to 8.9 | 2.0 to 1.8 | About 30 ns less. `old_targets` stayed at 19.6. |
| The planner learns from one short round in four | 9.1 to 9.5 | 2.0 to 1.7 | 10-15 ns less. `old_targets` went from 19.6 to 21.3. |
| No loads of the book's lines in the first 5 µs without a request | 6.7 to 6.5 | 2.5 to 3.0 | |
| Idle maintenance after 4.5 µs instead of 1.5 | 6.7 to 6.0 | 2.5 to 2.9 | At 2M/s the time after a commit grew by 170 ns. |

## An overload (`9bb97655`)

`old_targets` at 40M/s applied 3.23M/s with an early form of the book's sliced maintenance, in rounds of 18 steps. The open applied 10.8M/s.

| Variant | `old_targets` | `open` |
|---|---|---|
| A window that is 200 ns longer; shorter | -5%; +1% | 0%; -1% |
| A least window of 350 ns instead of 600 | -3% | |
| A recovery from a stall 300 ns sooner; 400-500 ns later | -2%; -2% | +2%; 0% |
| One lost round in 12 instead of 32 | -1% | |
| A time after the commit that counts up to 3.1 µs instead of 1.6; up to 1 µs | -1%; -7% | |
| A fixed cost of 5 steps less; 8 more | -1%; 0% | |
| A list of 8 requests more | +2% | |
| A taker that may cost 40 steps instead of 16 | +1% | |
| A least capacity of 10 steps instead of 4 | -7% | |

## The exchange of CPUs at a lower rate (`958dd59a`)

One build had 2.4% and 14.5% BUSY at 2M/s within three minutes, so the core matters more than any variant. But [the exchange](cpu-exchange.md) starts only at 2M applied steps/s. These whole runs started it at 0.8M/s:

| BUSY at 2M/s | From 2M/s | From 0.8M/s |
|---|---|---|
| `old_targets`, three pairs on 32 CPUs of Zen 3 | 18.6, 18.6, 22.3% | 13.4, 18.7, 11.4% |
| `open`, the same | 4.0, 4.6, 4.0% | 3.6, 5.5, 5.6% |
| Late responses in those six pairs | 129-405 | 160-3,472, and more in each pair |
| `old_targets` with sliced maintenance on Zen 5, in turns of 0.5 s for 24 s | 5.7% | 7.0% |

The gain is not consistent, and late responses may rise, so the threshold stays.

## Wrong guesses

- I expected a decision with the real clock to beat a prediction. An older cutoff at the sweep also means a longer batch, whose own variance is unknown at either time.
- I expected loads of unchanged slots to be free. 49 of them cost about 100-150 ns, and a second request on any lane still needs its own round of misses.
- I took the 300 ns after a commit for the notification's miss. Without every second notification they fell by at most 40 ns. They are the instructions of the queue, the planner and the book's commit, which run once a round.

## What stands in the way

Nothing is shed only if a round, the time after it and the next round fit in about 4.4 µs. At 5M/s on a shared core their means are 1.4, 0.7 and 1.4 µs, and their 90th percentiles 2.1, 1.5 and 2.1 µs.
Of a round, 0.6 µs are two dependent transfers between cores, which only requests inside the tail's line could shorten, and that is another lane format. The spread is the book's: its takers and its maintenance.
On a whole core the same code has 1.6% BUSY at 5M/s.
