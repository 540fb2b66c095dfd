# The round outside the book

## Problem

With [lane format 3](lane-format-3.md), a round applied less than release 0.5.0, and half of its time was outside the book. The aim was to bring those stages to their roofline, with AVX2 as
with AVX-512.

**That aim was missed. The changes gain about a tenth with AVX-512, and about 15% with AVX2.** The rest of the time is cache misses and about 110 instructions for each step, and every attempt to hide the misses lost
or gained under 2.5%. With the faster book, the round applies 1.26-1.28 times as much as 0.5.0, where the target was twice.

## Method

All figures are of the rig of `scripts/compare-rounds` at 40M/s offered, without replication, on virtual CPUs that mostly share their cores. *Zen 5* is a host with AVX-512 on which builds ran. *Zen 3* is an idle
host with AVX2.

- `perf` sampled the round's CPU by time. Each loop is compiled alone, so a method is a stage, and the serving code needs no timer. At 10 kHz the interrupts cost a round in 25, which drove the planner's margin
  to its maximum. Later profiles used 2.5 kHz.
- One engine switched between variants every 0.8 ms, in shuffled cycles, and each slice was divided by the mean of its 24 neighbors. Equal variants then agree within 0.3%. Turns of 12 ms gave 1.3%, and a turn
  that followed another build's was 7% slower, because its book had left the caches.

## Result

One run each on Zen 5, in turns of 40 ms with 0.5.0. They include the changes to the book and to the planner's reserves of the same period.

| Case | 0.5.0 | Now | Ratio | Target |
|---|---|---|---|---|
| 40M/s offered | 9.95M/s | 12.70M/s | 1.28 | 2 |
| The same with AVX2 | 10.35M/s | 13.08M/s | 1.26 | 2 |
| Wide prices | 4.74M/s | 8.68M/s | 1.83 | 1.5 |
| 10M orders | 4.56M/s | 6.88M/s | 1.51 | 1.5 |
| A bound of 20 µs | 13.87M/s | 19.91M/s | 1.44 | 3 |
| 80M/s offered | 12.14M/s | 15.94M/s | 1.31 | No less than 90% of lower rates |
| BUSY at 5M/s, with AVX2 | 4.8% | 3.7% | | 3% |

The prototype was not run again: its profile had the same waits, about 345 ns for the tails and 300 ns for the slots. It checked a request in about 4 ns instead of 6, answered it in 1.7
instead of 4.4, and staged its steps in the queue.

## Each change

Times are ns in a round of 30-38 steps on Zen 5. The changes of the first stage were built together, so they have only their stages' times, which come from different runs.

| Change | Before | After | Applied |
|---|---|---|---|
| Slots are only loaded, at two instructions each. Before, a vector copy of each took seven. | 355 | 290 | |
| One scalar loop checks and copies, with all tables at one base address, and the vector checks are gone. | 165 with AVX-512, 280 with AVX2 | 285 | |
| A pass without branches removes the expired requests first, so that the loop has one induction variable and no spills. The checksum is a weighted sum with immediate operands. | 285 | 245 | |
| The cancel flags are copied with the tail, and shares are computed among the heavy lanes alone. | 150 | 75 | |
| The clock is read after the slots' loads, so no request is staged that the round has no time for. That also removed the second staging after a preemption. | 225 for the engine's own code | 135 | |
| All of the above, in equal turns with the code before | 10.48M/s | 10.88M/s | +4% with AVX-512 |
| The count of open requests uses only operations that AVX2 has. A conversion to a double replaces the count of leading zeros. | 130 with AVX2 | 50-75 | |
| All of the above with AVX2 | 10.76M/s | 11.85M/s | +10% |
| The sweep's loop is unrolled eight times. | | | +1.4%; +1.7% on Zen 3 |
| The count of each lane's applied requests reads the lane with one load. | | | About +1.3% |
| The planner has two averages of the time after a commit, with and without the [book's maintenance](generational-book.md), and asks the book which follows. | | | +1.9%; +1.3 to +1.8% on Zen 3; +1.5% at 10M/s |
| With a bound of 20 µs, that time may exceed 1.5 µs. | | | +2.6% there |
| With that bound, the list exceeds the capacity by a sixteenth instead of a quarter. The product allows 12 requests. | | | +1.7% there |

The hot lane's client takes its tail line back within about 100 ns. A load of the flags directly after the sweep therefore still missed, and cost 70 ns.

The old checksum was a chain of five multiplications by a 64-bit constant, which C2 loaded five times. The new one has the same guarantee: every weight is odd, so a change of one word is missed only if it
changes the sum by 1.

## What lost

| Option | Zen 5 | Zen 3 |
|---|---|---|
| The tails merged in registers, with 14 or 25 stores instead of 49. It needs another tail offset. | 0 to +0.6% | 0 to +0.9% |
| The tails at a constant stride, without their flags | -0.5% | -0.3 to +1.4% |
| The tails in reverse order, the busiest lanes last | 530 ns against 415 | |
| Each client takes its tail line back after each decision | -7% | |
| A first pass over the tails, directly after the commit; directly before the sweep | -15%; -8% | -10 to -17%; -9 to -14% |
| The step queue written beside the next round's slot loads | +1.2 to +2.3% | -2 to +1%. Not kept: a duty cycle would end with steps that are not queued. |
| The step queue written after the next sweep; after the book's commit | -3.5%; -0.9% | ; -0.5 to -2.9% |
| The queue's next lines loaded after the commit; loaded with the slots | -5%; -4% | |
| Those lines written once after the commit, with each of four positions of the copy | -2.7 to -3.9% | +0.3 to -5.6% |
| A queue of 2,048 or 8,192 steps instead of 65,536 | 0%; -0.5% | |
| The lanes' applied requests counted in the loop of the responses | That loop grew by as much as the count had taken. | |
| The notification before the clock read that follows the commit | 0% | -1.1 to +0.7% |
| A prediction instead of the clock read after the slots' loads; instead of the one before the commit | | -1.3 to -1.7%; -1.9 to -4.6% |
| The slots loaded again before the responses | | -0.6 to -1.3% |
| A second commit for a cutoff that is 450 ns older than planned, instead of 850 | | -0.8 to -1.8% |
| `-XX:LoopUnrollLimit=0`; `-XX:-UseFPUForSpilling`; both, and no peeling or unswitching | | Within the 3% by which two loaded copies differ |
| A window that is 400 ns longer; 300 or 600 ns shorter | -2.7%; -0.3%, -3.2% | |
| A list of 1 or 1.6 times the capacity, instead of 1.25; a demand of 38 for each lane, instead of 8 | -0.8%, +0.3%; +0.3% | |
| A fixed margin of -200, 0, 200 or 400 ns, which loses 7.6%, 4.2%, 2.1% or 1.0% of the rounds | -3.7%, -0.3%, +0.3%, -2.4% | |

Incorrect variants give bounds: 5% without the copy to the step queue, 1.3% without the lanes' counts, and 1% without the commit trace.

## Wrong guesses

- I expected the store queue to limit the sweep on a shared core, and a deferred copy to hide the step queue's misses. A miss that is moved beside others still costs 4-6 ns a line, because the path between the dies
  limits the rate. The queue's 18 lines cost the same wherever they are written.
- I expected the queue's 2 MB to evict the book. Its size makes no difference, probably because the consumer takes each line out of the round's cache.
- The vector checks seemed necessary, since the prototype lost 27% without vectors. With AVX-512 they took 80 ns less than the scalar ones, and their copy of the slots took 65 ns more.
- Some engines of the experiments stayed at four steps a round. I suspected the new detection of floods. The cause was a predicted time that lay after the commit: a negative sample makes the planner's
  average diverge. Two reads of a monotonic clock cannot give one.
- The first stage seemed to gain 16%. In that run the earlier build had one turn in seven, and so started each with colder caches.
- A helper method in a vector method made it allocate. Beyond 18,000 nodes C2 inlines only the JDK's own vector methods, whatever `CompileCommand` says.

## Late decisions

In 6 s of the rig, which has no freeze forecast, 2,750 decisions were more than 15 µs old, as in a host freeze, and about 165 were 5-15 µs old. In 52 of those the responder had read the clock in time, just before
its compare-and-set. So the guards' margin is not the cause: 99% of the other decisions of a guard came by 4.8 µs. What remains needs cores that no interrupt reaches.

## What is left

Of a round's 3,900 ns, about 950 are waits for the lines of other dies: the tails, the slots, the notification and the queue. Clients and an encoder on the round's die would cut them to a third. Four clock reads take 180 ns,
and each pays for itself. A vector check of the slots would save about 70 ns with AVX-512 only, for a second copy of the checks. With a bound of 20 µs a step costs 32 ns outside the book and 35 in it, so three times
0.5.0 needs a second thread for the lanes. By the formula of [lane format 3](lane-format-3.md#where-the-time-goes), such a thread gains nothing at 5 µs, where its two further transfers shorten the window.
