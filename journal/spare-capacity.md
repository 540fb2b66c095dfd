# BUSY with spare capacity

## Problem

The round applies about 10M/s, but whole runs got 20% BUSY at 5M/s, against 13% for release 0.5.0. The aims were 3% at 5M/s and 8% at 10M/s.

## Causes

**This BUSY is latency, not capacity.** A lane is served for the fraction [(D - v - L) / P](flood-fairness.md#quiet-rounds) of the time, and that is below 1 once two rounds exceed the deadline. At 5M/s, every 100 ns before the commit
beyond that point costs about 8 points. So the figure depends on the host's state far more than goodput does. The same build got 6.7% on the development host, whose rounds of 7 steps took 1.2 µs.

A throwaway build logged every round and every fifth request of a whole run, and each BUSY was assigned to the decision that passed it. These are percentages of the requests, with the changes below:

| Cause | 1M/s | 5M/s | 10M/s | 33M/s |
|---|---|---|---|---|
| Refused by the freeze forecast, or without a responder | 0.7 | 0.4 | 0.5 | 0.5 |
| A lost round, and the guard's decisions after it | 1.4 | 2.5 | 4.0 | 5.6 |
| The round thread stopped between two rounds | 0.8 | 0.6 | 0.4 | 0.3 |
| Two rounds were too long, so the cutoff passed the sweep | 0.0 | 0.9 | 8.3 | 33.8 |
| The round had no time for all that it had swept | 0.1 | 0.3 | 2.4 | 19.9 |
| Stamped before the sweep, but not yet visible | 0.0 | 0.1 | 1.0 | 5.8 |
| Other, at 1M/s mostly two pauses of the finality admission | 3.2 | 0.1 | 0.2 | 0.1 |

Host freezes take 1.3% of the time. The generator then sends what was due at once, so they cost about that share whatever the planner does.
A lost round at 5M/s typically began with a cutoff of 2.5 µs, because the round before it was slow, and then took 2.2 µs for 13 steps. Half of them were under 400 ns too late.

## Options

Variants took turns of 8 ms in one engine. The noise is about 0.3 points at 5M/s, 0.7 at 10M/s, and 2% of the goodput at 40M/s, where no variant differed by more.

| Change | BUSY at 5M/s | At 10M/s | Kept |
|---|---|---|---|
| A cutoff up to 100 ns before the sweep instead of 400, if the next round would have under 600 ns to spare | 4.4 to 3.9% | 14.1 to 13.1% | Yes |
| A reserve of 1,200 ns instead of 900 | 3.9 to 3.4% | 13.1 to 13.3% | Yes |
| A guard moves the cutoff to 2 µs before the present, not to the present | 4.0 to 3.9% | 14.1 to 13.1% | Yes |
| Shedding before a sweep once the cutoff is 400 ns older than planned, not 850 | 3.9 to 3.7% | 13.1 to 13.0% | Yes; it gains about a point in a race |
| A reserve of 650 ns | 3.9 to 4.5% | 13.1 to 15.4% | |
| A fixed cost of 0 steps instead of 6 | 3.9 to 4.3% | 13.1 to 15.3% | |
| A deadline 150 ns earlier, or 100 ns later | 4.0%; 4.0% | 13.1%; 12.8% | |
| One loss in 16 or 64 rounds instead of 32; lists of 1 or 1.6 times the capacity | 3.9-4.1% | 13.2-14.0% | |

I had expected the reserve to be too cautious, and it was too small: a lost round costs 4.5 µs of requests, and the batch's time has a long tail.
The planner is now at a flat optimum. What is left at 10M/s needs shorter rounds.

Moving the cutoff again after the sweep, to just before the oldest open request, was not built. It would gain one gap between arrivals, 100-200 ns, and cost a compare-and-set and a notification.

Choosing the cutoff 300 or 600 ns earlier at the commit, and moving it to the planned age just after the next sweep, removes the variance of the time between two rounds. On the host of the next section it lost 6-8% of the goodput, and raised BUSY at 5M/s from 7.5% to 13%.

## On another host

An idle Zen 3 host ran 17 variants six times. The kept values gave 5.6-14.3% BUSY at 5M/s and 7.1-10.2M/s at 40M/s, and no variant was consistently better by more than a point or 2%.
The spread is the host's: there, a busy second hardware thread on the round's core lowered the capacity of whole runs to about 4.5M/s, against 5.4M/s for 0.5.0. 5M/s was then an overload, which is the likely cause of the 20% against 13%.
Stretching every stage by half in the rig showed how steep that is: 45-50% BUSY at 5M/s, whatever the planner's values.

## The book's work after a commit

[Lazy links](lazy-links.md) were made at once in batches of under 16 steps, which is nearly every batch at 5M/s and half of them at 10M/s. The time after a commit counts too:

| Variant | BUSY at 1M/s | 5M/s | 10M/s |
|---|---|---|---|
| Links at once below 16 steps | 3.3% | 7.3% | 16.1% |
| Below 6 | 3.0% | 6.8% | 12.4% |
| Below 3 | 2.8% | 4.5% | 12.0% |
| With that, and maintenance after at most 6 batches instead of 11 (kept) | 2.7% | 3.9% | 12.2% |

The price is a backlog at 5M/s as at 40M/s: the first mass cancel or `fok` in a million orders links it, and can lose its round.

## Whole runs

Two alternating pairs on 20 CPUs of the development host, with 5 generator threads and a load average of over 100 on the other CPUs. Each run had the phases of a row, in order:

| BUSY | `race.toml` | The first 200 ms at 5M/s | 5M/s | 10M/s |
|---|---|---|---|---|
| 0.5.0 | 26%, 24% | 20%, 8% | 8%, 10% | 32%, 18% |
| Now | 13%, 11% | 17%, 27% | 5%, 5% | 17%, 12% |

**The aims of 5%, 3% and 8% are missed.** The cause of the first 200 ms was not examined. One earlier run with the book's changes had 3.4% at 5M/s and 8.2% at 10M/s.

These runs had 2,200-2,400 late responses, against 80-530 for 0.5.0, and most were in stalls of all CPUs. I suspected the guard's new cutoff. But when both cutoffs took turns of 17 ms at 10M/s,
the old and the new one had 10,681 and 9,985 late responses in one run, and 847 and 908 in another. The rise is not explained. Those runs also showed no gain in BUSY from the new cutoff.

## On an Intel host

The next figures are from whole runs on 20 CPUs of a shared Emerald Rapids host, with 5 generator threads. A throwaway build logged every duty cycle and every request, and variants took turns of 4 or 17 ms in a random order.
These are the causes of BUSY in `b5364f78`, in percent of the requests, with 0.04% steal time:

| Cause | 10,000/s | 100,000/s | 1M/s | 5M/s | 10M/s |
|---|---|---|---|---|---|
| Refused by the freeze forecast | 0.8 | 0.9 | 0.9 | 0.9 | 0.8 |
| A host freeze | 0.5 | 0.6 | 0.6 | 0.5 | 0.4 |
| The finality gate | 0.8 | 0 | 0 | 0 | 0 |
| [A scratch round](race-after-idle.md#idle-work-that-delays-a-request) | 2.8 | 0 | 0 | 0 | 0 |
| A dry run | 0.8 | 2.6 | 0.3 | 0.1 | 0 |
| A lost round | 0.1 | 0.2 | 0.1 | 1.2 | 5.2 |
| An unexpectedly long pause after a commit, mostly the book's maintenance | 0 | 0 | 0.7 | 1.7 | 3.1 |
| The cutoff passed the sweep | 0 | 0 | 0 | 5.4 | 16.0 |
| The round was full | 0 | 0 | 0 | 0.1 | 2.7 |
| Other | 1.0 | 0 | 0 | 0.1 | 2.3 |

The sampler of response times was a suspect at 100,000/s, but without idle work only 0.7 points were left beside the host's share.

None of these changed BUSY by more than the noise, which was about 1 point at 5M/s and 2 at 10M/s, or the goodput in an overload:

| Variant | What it did |
|---|---|
| The book reads the clock before each taker, and ends the batch at an age of 3.7 µs | At 10M/s, lost rounds cost 1.2 points instead of 4.2, and full ones 5.3 instead of 2.4. The late round has used its time either way. |
| A work budget from the time that is left, at 170 ns for each unit | The same, half as strongly |
| Maintenance preferably after a round that was shorter than the mean | 11.0-11.2% against 11.6% at 5M/s |
| Maintenance after 2 batches, or after each | 8.0% and 8.9% against 8.9% at 5M/s. Each run has its own round of misses. |
| A reserve of 600 or 900 ns | 2 points better in one run at 5M/s, and 1-3 worse in two others |
| A capacity that ends 300-600 ns later at a low utilization | 2-3 points worse at 5M/s, and 7-9 in a race, all in lost rounds |
| A cutoff that expects only half of the maintenance's time | The shedding moves to the next sweep. |

Shedding before a sweep only from 700 ns over the planned age, instead of 425, is kept. It was not worse in any run, and the idle work needs it.

### The fixed cost at a light load

The planner took a batch's fixed cost for that of 16 steps, which fits an overload. A light load measures about 230 ns and 45 ns for each step, so the planner learned 17 ns for a step. The first rounds of a burst then took 2.5 times too many requests and lost.
This is a burst of 20 µs at 100M/s on one lane, once a millisecond, beside 2M/s:

| Fixed cost in steps | Requests in lost rounds | BUSY of cancels | Of quiet lanes | Of all | At a steady 5M/s; 10M/s |
|---|---|---|---|---|---|
| 16 | 16.8% | 34% | 14.5% | 39% | 10.0%; 32% |
| 8 | 8.4% | 27% | 10.9% | 37% | 9.0%; 30% |
| 4 | 3.0% | 20% | 8.2% | 38% | 10.6%; 34% |
| 2 | 1.4% | 17% | 7.0% | 40% | 10.0%; 31% |

A burst on all lanes had 21%, 9%, 3.5% and 1.8% in lost rounds. The fixed cost is now 4 steps plus half of the mean batch, and at most 16. In two runs with 6-9% steal time, that lowered the first column from 17% to 3.9% and from 11% to 4.8%,
and the second by 10 points. It changed nothing at 40M/s. Halving the capacity beyond the usual batch did as well, but leaves the window's estimate wrong.

### What stands in the way

At 5M/s a round commits 1.0 µs after its sweep in the median, and the next sweep follows after 1.45 µs. That would lose nothing. But the 90th percentiles are 1.65 and 2.5 µs, and the 99th are 2.4 and 4.1 µs, of the 4.4 µs that two rounds may take together.
The tails are takers and the book's maintenance. The variants above only moved BUSY between its causes. **3% at 5M/s and 8% at 10M/s need a shorter tail in the book,** and 1.4 points of them are the host's in any case.

### Whole runs beside 0.5.0

These are three alternating pairs of `4321df92` on the same 20 CPUs, with 2-2.6% steal time and a disk that other programs stalled for 20 ms several times in each run. One run had all phases, and each had `history_ok`.
The figures in parentheses are the medians of a phase's 10 ms intervals, which leave out those stalls.

| BUSY or refused | 0.5.0 | Now |
|---|---|---|
| A race | 48, 46, 52% | 44, 48, 44% |
| 10,000/s | 4.5, 2.6, 2.8% (1.8, 0.9, 0.9) | 6.3, 4.8, 3.7% (2.1, 2.1, 1.9) |
| 100,000/s | 4.3, 5.0, 3.5% (2.0, 1.0, 1.3) | 6.4, 8.4, 6.1% (2.9, 2.9, 1.9) |
| 1M/s | 9.5, 9.0, 3.5% (6.1, 5.0, 1.4) | 5.8, 8.8, 2.6% (1.9, 3.2, 1.8) |
| 5M/s | 20, 37, 18% | 16, 27, 11% |
| 10M/s | 49, 49, 47% | 46, 55, 29% |
| Late responses | 11,482; 12,848; 11,593 | 599; 2,054; 383 |
| Of them `late_other` | 1,270; 3,147; 3,471 | 545; 1,638; 341 |
| Maximum | 22; 1,071; 21 µs | 20; 66; 78 µs |

**Up to 100,000/s, BUSY is still more frequent than in 0.5.0,** by about one point in a typical interval. Half of that is the forecast, which refuses 1.0% instead of 0.4-0.6%, because it [no longer loses the tick](freeze-forecast.md#short-ticks). The rest was not attributed in these runs.

### Rejected requests

In turns of 4 ms, every limit order of the open, which is half of its requests, was replaced with one that the book rejects. Nothing collapsed, but a rejection is no cheaper than an order:

| The limit orders become | BUSY at 5M/s | Applied, of 29M/s offered |
|---|---|---|
| Unchanged | 7% | 24% |
| Orders with a duplicate id | 11% | 23% |
| Cancels of unknown orders | 11% | 23% |
| Orders with a quantity of 0 | 20% | 15% |

An earlier run also sent orders for the firms of other lanes, of which 15% were applied at 33M/s offered. Its history check failed, on steps that lane 0's client had not sent. The log holds such a rejection with the firm 0, and `HistoryDigests.addStep` chooses the lane by the logged firm. So the check was wrong, and not the venue.
The generator never sends one, and the run above passed.
