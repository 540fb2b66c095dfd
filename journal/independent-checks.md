# Independent checks of the new book, lanes, sessions and catch-up

A model tester that wrote none of the features checked each redesign as it landed. Release 0.4.0 had passed its own tests and then shown 112 bugs, most of them where two features met,
so these checks run the features together, on real processes.

The host had 12 shared CPUs at a load of 40 to 140. That is good for finding races and useless for timing, so no run here says anything about the two time bounds.

## Tests that could not fail

An expected-failure test passed on any failed assertion. Reading the actual messages showed how weak that is: with a relative class path, one test's child JVM did not start at all, and the test still counted as the known issue.

| Option | Result |
|---|---|
| A special exception type for the known failure | Each test needs a wrapper around one assertion, and the annotation too. |
| The line number of the assertion | Any edit above it breaks the test. |
| A regular expression for the failure's message | Chosen. A message such as "expected: 0 but was: 1" names nothing, so those assertions got a description. |

One pattern was too exact, because it named a lane that differs between runs. A pattern should name the effect, and no count that depends on timing.

The stress test with a planted non-atomic commit accepted every outcome. My first guess was that it has one, a BUSY response for a logged request. A run of 18.7M samples had 61,017 of those, and 1,127 of a second:
a result for a request that is not logged. A third came only from reusing a lane after a violation. On busy CPUs a short run saw the bug once in 15,000 samples, so a unit test now forces the race.

## The book

The project's two reference books leave open which orders are long, but a stored log must replay exactly as it did. So I compared the new book with the jar of release 0.5.0.
The flow had phases with spreads of 1 to 2^30 ticks, id strides up to 2^30, capacities of 1 to 400,000 and 1 to 4,096 firms. The new book got random batch sizes and work budgets, rolled-back batches of other steps,
and reloads from snapshots. Result codes, details, events and the state hash were equal in all 104M steps, and in 6M more after the book's last change.

A smaller form is `ReleasedResultsTest`, whose digests the old jar computed. A planted bug, which gave old logs the band's new rule for the reference price, changes 19 of its 24 digests.

## New checks in the audit

| Feature | Check | Planted errors |
|---|---|---|
| Remote clients | Each firm's record gets the checks of a lane's record. Only the mapping from a firm to its client is new. | The existing doctored records |
| Cancel on disconnect through a gateway | A cancel follows a timeout in which the firm had no result. | A cancel after a shorter gap, or after an old one |
| Price band | Two moves are an interval of logged time apart. | A move 1 µs early; a move without an interval |
| Lane grants | A reference gives each result and the final owners. | A second user while one host still has the first |

A lane client's polls prove that it was heard, but a remote client's do not, because a partition holds them. Its results do: each request arrived between its offer and its response.

My first band check saw no move at all, because the operator reverts a control within 400 ms. With `--moving-band` a run has 3 to 20 moves.

## What the checks found

| Found by | Bug | State |
|---|---|---|
| The first remote run, without faults | A TLS record of 16 KiB after a short one closed the connection, and again in every replay. Busy firms bound 870 times and never got their responses. | Fixed |
| Reading | While one side was empty, one quote far outside the new band blocked all trading for minutes, and moved the band at no risk. | Fixed |
| Reading | A key directory from a backup reopened a lane to its former user, and the sequencer only logged an error. | Fixed, except for a short time at the start, which is a known issue |
| Remote runs | `status` called a gateway without FIX lanes paused, and took a standby's ingress for unserved clients. | Fixed; the owners had found both too |
| An upgrade run | [A race in the audit's own FIX firm](bugs/audit-stops-between-two-reports.md) | Fixed |

The audit missed one wrong answer that a benchmark then showed: a remote client reported a diverged history after it had abandoned a bind at a cold start.

## Runs

Most runs are of intermediate builds, which merged the branches that were about to land. All are sleeping runs, unless they say otherwise.

| Run | Had | Faults | Steps | Result |
|---|---|---:|---:|---|
| Audit, `--remote --grants`, seeds 2, 3 and 4 | Two hosts in one, prunes in another; the TLS fix as a local patch | 111 | 1.5M | Passed |
| Audit, `--remote --moving-band`, seed 8 | New book and lanes | 38 | 0.1M | Passed |
| Audit, `--spin`, seed 31 | The same, at 5 µs, with a peak of 31M requests/s enqueued | 12 | 1.8M | Passed |
| Audit, `--restore --remote`, seed 9 | Two hosts, two restores and old disks; 24 diverged clients | 44 | 0.2M | Passed |
| Audit, `--remote --fix`, seed 14 | Wiped, rolled-back and damaged disks; the new feed | 59 | 3.1M | Passed |
| Audit, `--remote`, seed 6 | Two hosts; partitions, pauses and gateway kills, in 26 epochs | 88 | 0.9M | Passed |
| Audit, seed 10 | The 512-bit round, forced on; garbage in a lane | 54 | 0.2M | Passed |
| Audit, `--upgrade-from` 0.5.0, `--fix`, seeds 101 and 102 | Data and client state of the old release | 22 | 2.3M | Seed 101 found the audit's own race; 102 passed after its fix |
| Audit, `--remote --grants --moving-band --prune`, seed 15 | Two hosts; 20 moves of the band | 22 | 1.1M | Passed |
| Audit, seed 20 | The 256-bit sweep, forced on; garbage in a lane | 16 | 0.2M | Passed |
| Audit, `--remote --fix`, seed 18 | Two hosts; the book's early promotion | 17 | 1.3M | Passed |
| [History checker](history-checker.md), pauses | Two lane directories | 4,000 | 0.1M | Passed |
| History checker, pauses, spinning | 14 epochs, and 1,245 revoked results | 3,600 | 1.7M | Passed |
| All five disks replaced in turn, with a kill during one backfill | `backup` refused the backfilling replica | 6 | 21M | Five equal trade records |

Two runs ended at their timeouts and show nothing: the history checker's mixed faults at a load of 160, and `trades` through the feed after the backfills. The latter had 250 s at a load over 100.
A backfilled replica replays from block 1, and that thread then had a low priority. It has been raised since, but I did not isolate the cause or repeat the run.

Not checked: the vector code and remote clients on a spinning cluster, separate machines, real power loss, and the Python client.
