# A race after a quiet spell

## Problem

`race.toml` sends 80 requests in 20 µs, every 50 ms. That is 4M/s, and a steady 5M/s gets 5-7% BUSY on the same host, but the race got 39-58%. Release 0.5.0 got 38%.
[Dry runs](idle-caches.md) were meant to prevent that.

All figures are from a shared 32-vCPU AMD EPYC virtual machine, while builds loaded 12 of its CPUs.

## Whose share

A throwaway build logged the clock reads of every round, and the timestamp and result of every request. Each BUSY was then assigned to the decision that passed it.

| Cause, in percent of the requests of a whole run | Before | After |
|---|---|---|
| A lost round, and the guard's decisions after it | 26.9 | 10.8 |
| The sequencer was between two rounds for too long | 2.6 | 0.9 |
| The planner moved the cutoff past its own sweep | 3.9 | 1.8 |
| The planner left staged requests out | 3.9 | 0.1 |
| Stamped before the sweep, but not yet visible | 0.3 | 0.0 |
| All, with the refusals | 39.3 | 13.6 |

**The client's share is the fifth row.** Its timestamp precedes the publication by 50 ns in the median and 500 ns at the 99th percentile, because `offer` stamps last.
The generator does not compress the race, but stretches it: with 5 threads for 49 lanes, a cold lane takes 1-3 µs for an offer and as long for a poll, and a tenth of the requests
were over 68 µs late. So the variants below ran in the comparison rig, whose 14 threads keep the schedule. That is the harder test.

The rounds showed two kinds of miss:

- **Data.** A batch of 7 steps took 2-3 µs instead of 0.4. A line that is not used for a millisecond comes from memory on this host, and a cancel needs its target's index entry, record and links.
- **Code.** The time from the first round's commit to the next sweep was 3-4 µs instead of 0.3. A dry run is rolled back, so it never executes the commit, the queue's publication, the counters or the planner's update.

## Options

Variants took turns of 12 ms in one process, each with a race at its end. There were 150 races for each, so the noise is about 2 points. Compare only within a column.

| Change, cumulative | BUSY, run 1 | Run 2 |
|---|---|---|
| Before | 49% | |
| [The planner's reserve, and a guard that leaves the newest requests open](spare-capacity.md) | 43% | |
| Dry runs with takers that remove orders, and with prices that improve the best one | 39% | |
| Dry runs that also name older targets | 36% | |
| A batch and its commit on a scratch book | 36% | |
| Loading the nursery's index, its newest 2,048 records and their links, 16 lines of each in an idle cycle | 28% | 23% |
| A whole round of a scratch engine instead of the scratch book, with 1-6 requests | | 11% |
| With 1-10 requests | | 9% |
| The scratch engine without loading the nursery | | 24% |

So code and data are each necessary. These did not help:

| Variant | Result |
|---|---|
| Loading the whole nursery, which is 640 KB with its links | 27% against 28%, and it does not fit a cache of 512 KB |
| Loading 48 lines instead of 16 | 19% against 19% |
| A dry run every 3, 12 or 20 µs instead of 6 | 31% against 36% before the scratch engine, and no gain with the loads; 16% against 11%; 39% against 36% |
| Feeding the dry runs' times to the planner | 11% against 11-12% |
| A reserve of 900 ns instead of 1,200 | 14% against 11% |

A scratch engine had been [removed once](idle-caches.md), because a dry run seemed to reach the same code. Making the dry run execute every statement with a count of 0 was the alternative. It would still
miss the book's commit, and each later change of the round could break it unnoticed. The scratch engine only needs `serveLanes` not to be inlined, so that both engines share its machine code.

## The book's work after a commit

[Lazy links](lazy-links.md) moved work behind the commit, and did it at once whenever a batch was short, because that suggested spare time. In a race the batches are short, and there is none. Timers showed
500-700 ns in each round for links, whose price levels are cold, and one maintenance run of 2.5 µs in each race. The book now takes the steps after an idle commit for a burst, and postpones both. Each variant had 250 races:

| Variant | BUSY |
|---|---|
| Neither | 14%, and 19% with a long stall of the host |
| Maintenance waits | 11% |
| Links wait | 13%, of which about 8 points were a stall |
| Both | 5.3% |

## Makers

Whole runs still got 18-25%. Their mid price drifts while the book stays as it is, so a third to a half of the rounds trade. Those batches took 0.9 µs in the median and 2 µs at the 90th percentile,
against 0.15 and 0.5 µs for the others, and 11% of them lost. A taker follows a queue's links, so each cold maker is a serial miss. The idle sequencer now walks the first orders of each side. These variants took turns of 67 ms in one whole run of 450 races:

| Nodes walked on each side | BUSY |
|---|---|
| 0 | 38% |
| 48 (kept) | 18% |
| 128 | 19% |

In another such run, made-up limit orders that cross the spread lowered BUSY from 15.2% to 13.1%. With a scratch book of 6 prices instead of 64, whose takers walk queues, it was 11.7%. The noise is about 1.5 points.

## The size of a scratch round

A request that arrives after a silence can still wait behind a scratch round. On a Zen 3 host, these variants ran before scratch rounds were limited to silences. The first column is from three runs of the rig, and the second from three whole runs each, of which the first had up to 7% steal time:

| Scratch rounds | BUSY at 100,000/s | BUSY of the race |
|---|---|---|
| 1-12 requests | 4.6, 14.0, 5.6% | 62, 31, 27% |
| 1-3 requests | 2.4, 5.1, 1.4% | 61, 24, 27% |
| 1-4 requests, after every fourth dry run | 1.9, 4.0, 1.3% | 32, 22, 31% |
| None | 1.3, 3.0, 1.2% | 47, 33, 32% |

Long rounds gain nothing for the race there, and cost a lone request much. So a round now has 1-4 requests, after every dry run. That combination was not measured by itself, and may cost the race about two points on Zen 5.

## Wrong turns

- Dry runs with large takers became long orders. That occupied the round thread, and two scenarios that wait for a long order took a dry run for it. A quantity of at most 8 gave the same BUSY share.
- [Quiet rounds](flood-fairness.md#quiet-rounds) at first doubled the BUSY share of a race.

## What is left

The aim of 5% is about reached in the rig, whose price does not drift, and missed in whole runs. Rounds that trade are still slower than warm ones. About 1.5 points are host freezes.

## Scratch rounds and lone requests

With a scratch round after every dry run, 10-13% of the requests at 100,000/s were BUSY on Zen 3, against 1-3% in 0.5.0. In `scripts/compare-rounds` on Zen 5, removing the book's idle work changed nothing, and removing the scratch round
gave 1.5% instead of 4.6%. So scratch rounds now start only after 16 dry runs without a step, which is about 100 µs. These are the shares of BUSY in one run. Neither the race nor Zen 3 was measured again.

| Requests a second | 0.5.0 | After every dry run | After 16 idle dry runs |
|---|---|---|---|
| 10,000 | 1.0% | 5.3% | 2.6% |
| 100,000 | 0.9% | 3.9% | 1.3% |
| 1,000,000 | 2.7% | 3.9% | 3.8% |

## Idle work that delays a request

That last combination was still worse than 0.5.0 at low rates. [A log of every duty cycle](spare-capacity.md#on-an-intel-host) showed why: a dry run took 2.3 µs and a scratch round 2.6 µs, and they started at a cutoff's age of 1.1-1.5 µs.
A request that arrived just after their sweep had no time left. The first dry run after real steps was the slowest, because it also did the book's postponed maintenance before its commit.

Variants took turns of 4 ms in whole runs. These are the BUSY shares without freezes, refusals and the finality gate, which add 1.3-2 points. The changes are cumulative:

| Change | Intel: 1,000/s | 10,000/s | 100,000/s | 1M/s | AMD: 1,000/s | 10,000/s | 100,000/s | 1M/s |
|---|---|---|---|---|---|---|---|---|
| Before | 11.9% | 12.5% | 4.7% | 1.6% | 6.9% | 5.5% | 3.2%, 5.7% | 3.4% |
| Two requests in a dry run or a scratch round, no dry run for 30 µs after a round, a cutoff of 0.4 µs before a scratch round, and a wider margin for stalls | 5.0% | 3.1% | 1.0% | 0.8% | 1.7% | 1.3% | 1.0%, 2.0% | 1.6% |
| The maintenance in a duty cycle of its own, 1.5 µs after a round | 3.9% | 3.7% | 0.4% | 0.5% | 0.5% | 1.3% | 0.1%, 1.1% | 1.5% |
| No scratch rounds (kept) | 0.0% | 0.5% | 0.3% | 0.6% | 1.1% | 0.4% | 0.2%, 0.7% | 1.2% |

A cell at 1,000/s has only about 400 requests. Generating the made-up requests in an earlier duty cycle left 1.1-2.5% in the first two columns with scratch rounds. Without any dry runs, 7% of the requests at 1,000/s lost their round, so those stay.

The scratch engine no longer showed a gain in a race either. These races were 2.5-10 ms apart, and the noise is 1-2 points:

| Race | With scratch rounds | Without |
|---|---|---|
| Intel | 35% | 33% |
| Intel, a price that does not drift | 6.1%, 6.8% | 6.0%, 7.1% |
| AMD, two runs | 38%, 28% | 37%, 27% |

It is therefore removed, for the second time, in `983f1a4c`. Its earlier gain was measured on Zen 5, in the rig, with a constant price.
That case was not repeated on AMD with variants in turns. Of six whole runs with a constant price on Zen 3, the two with under 1% steal time had 11% before all these changes and 14% after them, so a few points may be lost there.

## A race is limited by its trades

The table above also shows what is left. With a constant price, a race gets 6-7%. In `race.toml` the price drifts through a book that hardly changes, so 45% of a race's rounds trade. The time of a round did not fall from its second to its sixth in a race, so cold code is not the cause:

| The book's time for 6-9 steps, median | No event | 1-2 events | 3-6 events |
|---|---|---|---|
| In a race | 700 ns | 1,170 ns | 1,570 ns |
| At a steady 5M/s | 530 ns | 760 ns | 940 ns |

A step of the race then costs about 190 ns, beside 1.2 µs for each round. Two rounds that fit the deadline apply about 2.7M/s, and the race sends 4M/s. So a third of it is shed whatever the planner does, and [its variants](spare-capacity.md#on-an-intel-host) confirmed that.
**The aim of 5% needs cheaper trades with old makers.**
