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

`StandbyLagLimitTest` runs the rule against a model with 40M steps/s offered:

| Standby | Admitted | Lag |
|---|---|---|
| Replays 20M/s | 19-21M/s | Under 400,000 steps |
| The same, 2M steps behind | Over 17M/s | Under 400,000 within a second |
| Stops | Over 39.8M/s | Not limited |
| Replays 0.1M/s | 5.0-5.2M/s | Grows |

A standby that warms up is not counted. Its replay runs in the interpreter at first, and would hold the venue at the minimum rate
after each restart.
