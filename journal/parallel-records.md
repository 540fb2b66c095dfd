# Trades and exports of a whole day

## Problem

`trades` and `export` replayed the log on one thread. For 10 billion steps that extrapolated to 60-80 minutes and 3.5-4.8 hours, without a sign of life.

## Parts

Results depend on the book, so a range can be split only at snapshots. Replicas thinned those until the gaps doubled with age, and the oldest part of a day would have been half of it.
They now leave no gap above 2^27 steps, or four steps for each byte of a snapshot if that is more. The second limit keeps the snapshots of a deep book at about a tenth of the log. It also bounds the start of a feed replay.

The rows must stay in order, and a part of 200M steps has 1.7 GB of trades.

| Option | Result |
|---|---|
| Buffers in memory | With 256 MB for each thread, a later part could run only a seventh of its length ahead. |
| One thread applies the book, and others format | It cannot be faster than the book, at about 10 minutes for a day. |
| One output file for each part | It changes the commands' interface, and a pipe cannot use it. |
| Temporary files, of which the current part needs none | Chosen. A part that cannot write its file waits for its turn, so a small `$TMPDIR` costs only time. |

The split points do not depend on the count of threads, so the output does not either, even after damage. A range below 32M steps is one part, as before.

## Measurement

One run each, on a log of 66.9M steps of the `steady.toml` mix with 5.95M trades, on a tmpfs. It had three snapshots, and so four parts at most. Times include the JVM's start.

| Command | Wall time | CPU time for a step |
|---|---|---|
| `trades --threads 1` | 8.0 s | 175 ns |
| `trades` | 4.3 s, with the same checksum | 241 ns |
| `export`, into a pipe | 15.8 s for 6.0 GB | 722 ns |

At 241 ns, 16 cores would need 2.5 minutes for the trades of 10 billion steps. That is an extrapolation, and it assumes an output that takes 550 MB/s. An export of that day has 890 GB, so its disk is the limit.

One thread took 120 ns of wall time for a step, against 360-480 ns on another day. Three changes share that gain, and were not timed apart: the generational book, no step records for `trades`, and a time format that calls
`DateTimeFormatter` once in a second of the log instead of once in a round.

## A longer log

A generated log had 537M steps of the open's mix, 47.7M trades and 16 snapshots, on a tmpfs. On 16 CPUs, `trades` wrote its 4.8 GB into `wc -c` in 10.4 s, with 186 ns of CPU time for a step. That extrapolates to 3.2 minutes for 10 billion steps.
Into plain `wc`, which counts words, it took 28 s. The rows then had no account or ClOrdID columns.
