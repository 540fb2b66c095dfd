# Host freezes

## Problem

The host stops all CPUs about 450 times a second: on a 4 ms tick and on two 10 ms timers. A trace of three CPUs showed
that they stop within 1.5 µs of each other, but **resume up to 45 µs apart**. So there are two kinds of late response:
requests in flight when a freeze begins, and requests from a client that resumes before every responder.

## Refusing while no responder runs

The client library refuses a request if the cutoff is over 1.25 bounds old. That costs 0.02-0.5% of requests. It was
built before the first whole cluster ran, so it has no figure of its own. It also keeps a request from staying
unanswered when every responder is dead.

## Forecast

The first guard takes each gap in its own clock reads as a stall. Four equally spaced stalls start a series; each match
corrects its phase and period, and misses drop it. The lanes close from one bound and 1 µs before each predicted start
until 2.5 µs after it. The rule above covers the rest of the freeze, which closing it whole would not do for under 1%.

The burst of `open.toml`, 80M requests, three runs each:

| Forecast | Late responses | Of them `late_other` | Refused | Maximum |
|---|---|---|---|---|
| Off | 67,281-75,878 (0.09%) | 2,430-7,442 | 0.04-0.08% | 63-121 µs |
| On | 1,337-4,247 (0.002-0.005%) | 767-1,465 | 0.37-0.44% | 50-64 µs |

Other runs with it on had 404 late in 40M, and 5,525 in 80M. It is on by default: 16 to 50 times fewer late responses
are worth 0.4% of requests. The goal of 1 in 100,000 in total was missed; the best runs just reach it.

## What is left

`late_other` is 3-9 in 100,000 with the forecast off, against a target of 1. A response counts as a host freeze only if
two witnesses stay stalled for as long as it is late, and a witness often resumes before the first responder. I take
that to be most of `late_other`, and [benchmark-measurement.md](benchmark-measurement.md) confirms that. A guard margin of 450 or 650 ns made no
difference (1,196-1,984 against 1,631-2,433), so the guard's own speed is not the cause.

At first a stall counted only if it was longer than the bound. At a 50 µs bound the forecast therefore learned nothing,
and overloaded rounds, which use the whole bound, had 341,000-523,000 late responses in 80M. Counting every stall over
5 µs gave 4-3,294, for 2.4% refused.

## Any guard

Only guard 0 made the forecast, and a run that killed it had 48,722 late responses. Now every guard learns the freezes. If all wrote the
interval, one with a series of its own CPU would overwrite the others'. So a guard writes only if the published interval is its own, or
started over 0.9 ms ago.

That rule is replaced; see below.

## Losing the lock

Most runs of the open have 1,000-5,000 late responses, but some had 40,000-150,000, which is the count without a forecast. In the one that was
examined, nearly all were in host freezes. I ran 0.5.0 forty times on 20 CPUs, with each guard's stalls and series recorded. **No run had more than
5,359 late responses, so the failure itself was not reproduced.** The records show how close it is:

| Of 80 guards | Count |
|---|---|
| Learned a freeze as several series: the 4 ms tick as 8 + 8 ms or 8 + 16 + 16 ms, or a 10 ms timer as 20 + 20 ms | 17 |
| Had all eight series in use at some time, and could learn nothing new | 14 |

A guard that starts on a busy CPU misses some stalls, and finds a multiple of the true period. The stalls that this series predicts never
enter the history, so the true period is never found, and the series never ends, because its stalls are real. One guard spent six of its eight
entries on three freezes. Short-lived series of sleeping threads, with periods of 10.002 to 640 ms, took the rest. A slightly worse start leaves a frequent
freeze without an entry for the whole run. The other guard cannot help, because only the first to publish may write the interval.

Two tests force these cases. Both predicted none of 50 freezes before the change, and now predict all, apart from the four that start a series.

| Option | Verdict |
|---|---|
| Keep predicted stalls in the history, so that the true period is found | The search is quadratic. A history that still spans the 100 ms series would occupy the guard for about 20 µs, by estimate. Not built. |
| Merge series whose phases interleave | It needs a case for each factor. Not built. |
| 32 series, and a new one replaces the one with the longest period | Built. Multiples cost only entries. |
| Each guard publishes its interval if it is earlier than the published one | Built. It removes the ownership rule, and the lanes close for the freezes that either guard knows. A guard repeats the comparison every 50 µs, because two can write at once. |

My first guess was that the two 10 ms timers drift through the tick and pull its series away. A replay of 30 s of stalls from each of 12 idle CPUs
missed 0.7-0.9% of the freezes on every CPU, and no second had more than 42 misses, which were at the start.

## Short ticks

An Intel host reproduced the lost lock: one run of 0.5.0 had 112,500 late responses, and one of `b5364f78` had 18,700 at only 1-10M/s. Each guard logged its gaps and its intervals. That host has a tick of 1 ms, which stops a CPU for 3-5 µs at some times and for over 10 µs at others.
Only stalls over 5 µs counted, so the series ended after a run of short ones, and the next long one found the lanes open. 92% of the late responses were in stalls without a closed interval.

The two guards' gaps of two runs were replayed against variants. The measure is the share of the time in which a request would be accepted and then meet its deadline with both guards stalled. It overstates the late responses, because the round thread also answers.

| Variant | Run 1, in a million | Run 2 | Closed |
|---|---|---|---|
| No forecast | 6,869 | 6,162 | 0 |
| Stalls over 5 µs | 1,216 | 1,300 | 1.0-1.1% |
| Over 3, 2 (kept) or 1 µs | 1,211 | 952 | 1.1% |
| With that, closed until 5 µs after the start instead of 2.5 (kept) | 1,016 | 776 | 1.4% |
| With that, a margin of 0.3 µs before it instead of 1 (0.5 is kept) | 1,018 | 779 | 1.3% |
| A history of 256 stalls, a score of 64, or a tolerance of 1.5 µs | 1,011-1,017 | 776-777 | 1.4% |
| Three stalls start a series | 996 | 765 | 1.5-1.6% |

The longer interval is for clients that resume before the responders, while the cutoff is not yet old enough for them to refuse. That class had 748 late responses in one run before the change, and 14 in one after it.
Refusals stayed at 0.8-0.9% on this host, where clients are mostly stopped then. On a Zen 3 host they rose from 0.3-0.7% to 0.6-0.9%.

## A guard's own work

The logs also showed a second gap of 1-3 µs directly after a third of the stalls. It was the forecast's own code, which is cold then, and which every guard ran at the same moment. The search for a series is now linear, and guard *n* evaluates a stall 10 (*n* + 1) µs after it.
With both variants in turns, second gaps over 1 µs fell from 17-18% of the stalls to 2-3%.

I expected that to remove many late responses, but it did not measurably: 222 against 209 in a million in one run at 10M/s, and 257 against 277 in another. It is kept because it removes a stall that the guards caused themselves.

## What stands in the way

After these changes, 87% of a run's 13,000 late responses were in stalls of 2-7 µs that stopped both guards at once and had no period. Such stalls came about 80 times a second while other programs loaded the host. Most count as `late_other`.
No forecast can find them, and a margin that covers them would be the whole bound. **`late_other` is 100-200 in a million on this host, and the aim of 1 is missed.**
