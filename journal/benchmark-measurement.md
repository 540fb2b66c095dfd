# Measuring and checking every request

## Problem

A run has 100M requests, and a ten-minute run has billions. Each needs a response time and a check
against the log, with no sampling, in bounded memory, and across a kill of the client that recorded it.

## One code path for short and long runs

Each lane appends records to a ring in shared memory. If the ring holds the run, the reader starts
afterwards. Otherwise it starts early and follows the writer. I had planned a reduced mode for long
runs, with counters in place of records. It was not needed, and it would have been a second
definition of every figure.

The check could have joined each final result with its step in the log. That ties 49 readers to one
replay thread through bounded queues. Instead both sides add a 64-bit hash of each result into sums for
each lane and window of steps, and the sums are compared at the end. A second sum, weighted by the
step, names the step when only one differs.

| Run, on a shared and busy host | Time after the drain |
|---|---|
| 123M requests, 12.6M applied, each BUSY measured alone | 8.1 s |
| 70M requests, 8.8M applied, the BUSY responses of a batch measured together | 5.7 s |
| 80M requests over 40 s, 74M applied, analyzed, checked and pruned as it ran | 1.2 s |

The first two include deleting the files. In the third, with `--log-gb 0.5`, one replica ended with
66 MB on disk of about 230 MB written. A ten-minute run was not made.

Filling the recordings is the main cost of starting: a run with one 12 GB file took 49 s to reach its
preload. They are now filled in parallel while the cluster starts.

## Whose clock

The client's observation includes the time until its thread polls that lane. In one open on two
generator threads its median was 118 µs, where the responders' commit times gave 2.45 µs. Both are
reported. A missing or overwritten decision falls back to a later one, so errors only overstate.

## Witnesses are processes

Threads of the benchmark's own JVM would all stop at its safepoints, and a collection there would pass
for a host freeze. Each witness therefore has its own process. There are four where CPUs allow, because
CPUs do not leave a freeze together; any two satisfy the definition. More witnesses can only move
responses from the other two classes to `late_host_freeze`, so compare runs with equal counts.

## What `late_other` is

I listed every `late_other` response of two runs with `--no-freeze-forecast`, with the stalls of the four witnesses. The host
was also running builds.

| Witnesses stalled for 1 µs or more of its flight | 40M/s: 6,480 responses | 5M/s: 3,152 | Median lateness |
|---|---|---|---|
| Two or more | 76% | 89% | 36 and 45 µs |
| One | 17% | 6% | 1.0 and 1.5 µs |
| None | 7% | 5% | 1.4 and 2.2 µs |

The first row is host freezes. In 95-97% of it the response came after the second-last witness had resumed, by a median of 7 µs,
and the witnesses' common stall was a median of 4 µs too short. If seven CPUs resume in random order, the first three are all
witnesses in 4/35 of the freezes, or 11%. The first row was about 7% and 13% of all late responses. So the guess was right, and
faster code cannot change this share: only the forecast, or more guards or witnesses, can.

The other rows are 2.2 and 1.6 in 100,000 requests. They came in about 27 and 37 clusters.
Their cause is not established.

## Faults end with the phases

A fault without a duration could last for ever, but then a killed client never resolves its requests
and a killed replica's log cannot be compared. Such faults are undone when the last phase ends.
