# Limiting a standby's lag

## Problem

A standby must replay its lag before it serves. The old limit read the lane directory, so it missed standbys on other hosts, and
it acted only on pipelined rounds.

## Options

| Option | Why not |
|---|---|
| Admit up to the standby's applied step plus a constant | A standby that stalls for 10 ms stops trading, and one that restarts stops it for seconds. |
| Ignore a standby once it has stalled or fallen far behind | One that is always slower than the leader is then ignored for good, which is the case to be limited. |
| A connection between the sequencers | Sequencers have no port, and need none. |

## Choice

Standbys report their applied step through the replicas. Beyond the maximum lag, admission gets 87.5% of each reported advance, so the lag
shrinks while trading continues. A minimum rate bounds the harm of a standby that is starved of CPU. Its lag then grows until it
loads a snapshot.

The first rule ended the limit after 5 ms without a report, which [left slow reporters unlimited](bugs/standby-lag-is-not-limited.md). `LagLimit` now paces by the measured rate, and
also serves the [appliers](applier-lag.md).

`StandbyLagLimitTest` runs the rule against a model with 40M steps/s offered:

| Standby | Admitted | Lag |
|---|---|---|
| Replays 20M/s | 19-21M/s | Under 400,000 steps |
| The same, 2M steps behind | Over 17M/s | Under 400,000 within a second |
| Stops | Over 39.8M/s | Not limited |
| Replays 0.1M/s | 5.0-5.2M/s | Grows |

A standby that warms up is not counted. Its replay runs in the interpreter at first, and would hold the venue at the minimum rate
after each restart.

## A host's second standby

A third sequencer on one CPU [held the open at 8M/s](bugs/open-is-slower-than-in-0-6-0.md).

| Option | Why not |
|---|---|
| Limit only by the most advanced standby of the cluster | The loss of a host takes the leader and its local standby, and the remote one would then be unlimited. |
| No limit for a host's second standby | In six opens without any limit, the lag stayed under 1.1M steps. But a long overload could leave it 100M behind again. |
| Give the third sequencer three CPUs | The generators need them, and an operator's layout can have the same slow spare. |
| **16 times the limit for it** | Kept. 3.4M steps exceed the greatest lag in twelve opens with little or no limit, which was 2.5M. |

## Faster replay

The goal is that a standby and a replica apply 1.5 times as fast as the sequencer admits. The input is 13.8M recorded steps of `steady.toml`, and the variants
alternate in one process.

| Change | Before | After |
|---|---|---|
| The standby's encoder thread decodes, up to eight blocks ahead; M steps/s | 11.1, 12.9, 13.7, 13.4, 12.7, 11.1, 9.7 | 15.7, 16.1, 17.0, 14.0, 14.4, 12.2, 12.4 |
| A replica that is over a ring's capacity behind only counts trades; ns a step on a fast machine | 39-41 | 31-32 |
| The same on two slow machines | 135-177 and 84-128 | 105-152 and 67-108 |

That standby's host admitted 3.1M/s as the leader, and 5.5M/s of 6.1M/s with a bound of 20 µs. On the fast machine a replica's 39 ns are 8.5 for decoding, 18 for the
book and 12.5 for the [deferred records](feed.md#deferred-records). Those records had replaced a skip during a backlog. It is back, because the ring would
evict them before the replica has caught up. A second thread for decoding was not tried on replicas: the voter, the flush and the network need the other CPU.
