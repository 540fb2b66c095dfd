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
