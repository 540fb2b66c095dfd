# Which CPU runs the round

## Problem

Whole runs of one build applied 5.8 to 9.6M/s, and a dozen changes to the round gained under 2% each ([round-latency.md](round-latency.md)).
Separately, an 8-CPU sequencer host answered 8-17% BUSY at any low rate, and a 32-CPU host about 2%.

## The shared core

A loop of independent additions ran on 24 virtual CPUs for 4 s. Its speed had three levels, in the ratio 3:4:6, and a CPU kept its level for
seconds. Two of the slowest changed to the fastest in the same instant, so the level is the state of the core's other hardware thread. The guest's topology
shows none. A CPU had a whole core for 10-35% of the time.

The same loop then ran on the round thread every 200 µs, at 40M/s offered without replication. Two runs of 27 s gave:

| The loop took | 240-279 ns | 280-299 ns | 300-399 ns |
|---|---|---|---|
| Applied | 10.5-11.2M/s | 9.1-9.2M/s | 7.3-7.7M/s |

So a whole core is worth 48%, and 0.3 µs of measuring tells whether a thread has one.

## Options

| Option | Result |
|---|---|
| Sleep, so that the host places the CPU anew | After sleeps of 2 and 20 ms, a CPU kept its level as long as one that spun. |
| Take the best of the sequencer's three CPUs, always. The faster secondary thread makes the exchange. | The open: 7.81M/s against 6.34M/s. But BUSY at 1M/s was 3.0% against 2.1%, and 2 of 80 exchanges took 1.6-2.5 ms. |
| **The same only under load, and made by the third thread** | The table below. |
| **The round thread returns to its own CPU after the load** | Added for the next section: the other two CPUs may serve interrupts. Not measured apart. |
| Take the best CPU of all sequencers and guards | [Built later](#between-sequencers) for the sequencers. By an estimate, nine CPUs would give a whole core about 80% of the time instead of 45%, or 14% more. But a pause or a crash during an exchange could leave two spinning threads of different processes on one CPU. |

Medians of nine runs each in turn, with five flushing replicas. All had `history_ok`. The new build also lacks one store a request, which is worth 1%.

| Offered | With the exchange: goodput, BUSY and refusals, late, maximum | Without |
|---|---|---|
| 40M/s | 8.32M/s (6.54-10.5), 79.2%, 2,180, 52 µs | 6.81M/s (5.84-9.61), 83.0%, 1,560, 117 µs |
| 10M/s | 6.15M/s, 38.5%, 300, 14 µs | 5.88M/s, 41.2%, 602, 40 µs |
| 5M/s | 4.32M/s, 13.6%, 131, 27 µs | 4.29M/s, 14.3%, 180, 39 µs |
| 1M/s | 0.973M/s, 2.8%, 5, 6 µs | 0.980M/s, 2.2%, 6, 6 µs |

It won eight of the nine pairs at 40M/s. An exchange takes about 250 µs, during which a guard answers BUSY, and there are up to three a second. On cores
of equal speed there is none.

In the first version, the secondary thread slept in its system call and was meant to wake on the CPU that the round thread had left. At that moment
the kernel's migration thread still runs there, so it can instead queue behind the round thread until the next tick. That probably explains the slow exchanges.

## Between sequencers

With [lane format 3](lane-format-3.md), goodput on a Zen 3 host jumped between two levels within one burst. A trace of the probe and of the rate, every 2 ms of whole runs, showed why:

| The probe took | Under 240 ns | 240-279 ns | 280-319 ns | 320-359 ns | 360-399 ns |
|---|---|---|---|---|---|
| Format 3, M steps/s | 8.6 | 7.2 | 5.0 | 4.6 | 4.4 |
| The same in finer classes, on a busier host | 8.5 | 7.6, then 5.2 from 260 ns | 4.8 | 4.7 | 4.5 |

Two things follow. A core was whole for only 5-20% of the time on a busy host, so three CPUs are too few to choose from. And the rate has a step, not a slope. A neighbor that prolongs the probe by a fifth costs the
round as much as one that nearly doubles it, probably because the core divides its buffers as soon as both threads run. The mean of the probe therefore preferred a core that was always a little slow to one that was often whole.

The earlier objection was that a crash could leave two spinning threads on one CPU. It falls away if nobody *makes* an exchange. One word in the control file assigns all CPUs, one compare-and-set changes it, and each process moves
only its own threads to what the word says. A paused process uses no CPU, and follows when it resumes. A starting process resets the word. No process needs another's thread ids, which differ between PID namespaces.

Three policies took turns of 268 ms in eight whole runs of 10 s at 40M/s offered. These are the rates of the round, in M steps/s:

| Policy | The runs, from 17% down to 0.1% steal time | Mean | Time on a whole core |
|---|---|---|---|
| The sequencer's own three CPUs | 3.5, 5.0, 4.7, 6.3, 6.3, 6.5, 6.3, 7.3 | 5.75 | 35% |
| Six CPUs | 4.0, 5.1, 5.1, 6.5, 7.5, 7.1, 7.3, 7.8 | 6.27 | 47% |
| **Six CPUs, each sample limited to 130% of the least, and exchanges 10 ms apart instead of 25** | 3.8, 5.1, 5.3, 6.7, 7.7, 6.8, 7.4, 8.3 | 6.39 | 50% |

The first policy started each turn from the threads' own CPUs, which costs it a little. The last step's 2% is within the noise, but it made a quarter fewer exchanges. Replaying recorded probes gave
another 2-4 points of time on a whole core for an average over 8 samples instead of 16, which is kept, and 2 more for 4 samples, at up to twice the exchanges. The latency of memory and of other CPUs' cache lines, which the trace also
had, explained about a tenth of the rate, and is not used. The guards' CPUs stay out, because a guard must answer during an exchange.

A wrong guess: both releases seemed to be capped at exactly 8.2M/s. The standby had overwritten the trace, and it applies whole blocks.

## When the round sheds

The exchange began at 2M steps/s. A deep book on a shared core applies less than that at any load, so it kept the slow core exactly when it needed a fast one. It now also begins at 250,000 BUSY answers a second,
and a standby offers its CPUs while the active sequencer is loaded. [A lower rate of steps alone](busy-below-capacity.md#the-exchange-of-cpus-at-a-lower-rate-958dd59a) would also move the threads of a flow that sheds nothing.

These are alternating whole runs of `87f9c15a` and the change, on 32 idle CPUs of Zen 3, with 3 s at each rate. Every run had `history_ok`. The host took 6.6% of the first run's CPU time.

| Flow | BUSY at 2M/s, % | Late at 2M/s | Goodput at 40M/s, M/s | Late at 40M/s | Late notices |
|---|---|---|---|---|---|
| `wide_drift`, before | 43.7, 30.5, 31.9 | 137, 66, 36 | 1.35, 3.12, 3.09 | 14,478, 2,525, 2,075 | 512,512, 691, 0 |
| After | 32.3, 19.4, 26.4 | 289, 106, 83 | 2.37, 3.75, 3.69 | 1,305, 2,284, 2,065 | 127, 1,141, 938 |
| `deep_old_targets`, before | 37.3, 38.6, 33.2 | 41, 39, 61 | 2.33, 2.00, 2.57 | 1,159, 2,855, 7,463 | 8,753, 17,747, 375 |
| After | 33.9, 15.6, 30.6 | 141, 113, 193 | 2.43, 3.05, 2.78 | 2,454, 2,473, 1,704 | 0, 1,176, 845 |

It won all six pairs in BUSY and in goodput. **Late responses at 2M/s rose 1.6 to 3.4 times in all six,** by 13-50 a second, and two runs had a maximum of 0.7 and 2 ms there. I kept it, because it serves 50,000-460,000 more requests a second at that rate.

## Interrupts

On the 8-CPU host, the round without replication had 0.9-1.6% BUSY from 10,000/s to 1M/s. So the cause was not the host's speed or a cold cache, which I
had assumed. `/proc/interrupts` showed the network's receive interrupt on the round thread's CPU, and its transmit interrupt on the guard's. The tasks
that they wake ran there too: the round thread waited 0.2-0.55 s of 24 s for its CPU. Each cell is one run with remote replicas.

| Setting | BUSY and refusals at 1,000/s; 100,000/s; 1M/s | Late at 1M/s | Maximum |
|---|---|---|---|
| Unchanged, twice | 4.4, 11.5%; 6.4, 19.0%; 5.4, 11.6% | 738; 2,745 | 189; 225 µs |
| The round thread at nice -20 | 9.2%; 11.0%; 22.9% | 6,232 | 148 µs |
| Both interrupts moved away | 3.1%; 3.6%; 6.3% | 131 | 55 µs |
| Both changes | 2.6%; 2.9%; 4.0% | 41 | 41 µs |

Moving an interrupt needs a privilege, and `doctor` already asks for it. Choosing other CPUs needs none, so the default layout now does that. The priority
was not kept: it needs a privilege too, and would delay the kernel's own threads on that CPU.

Medians of runs in turn with the earlier layout, at 1M/s:

| A responder's CPU is exchanged with | Pairs | Goodput, BUSY and refusals, late, maximum | The earlier layout |
|---|---|---|---|
| That of the encoder or replication thread | 6 | 0.93M/s, 4.7%, 50, 55 µs | 0.85M/s, 14.3%, 2,602, 88 µs |
| **A spare CPU first** | 4 | 0.95M/s, 3.9% (1.7-11.7), 60, 54 µs | 0.86M/s, 11.5% (11.1-15.8), 3,242, 95 µs |

The second leaves the replication thread on a CPU without interrupts. Late notices were 0-8% with any layout, and the five replicas shared one machine.
The target of 2% is still missed. Tasks still preempted the round thread, for 0.08-0.43 s of a run, and the host freezes for 2% of the time.

### Not for a whole cluster on one host

That layout was first used for local clusters too, where it gave two interrupt CPUs to the busiest generator threads. Seven runs each in turn, on a
contended host, gave these medians at 40M/s:

| | Goodput, BUSY and refusals, late | Maximum | Late notices |
|---|---|---|---|
| `0059be5` | 7.28M/s (5.58-12.5), 80.9%, 6,478 | 214 µs (59-2,205) | 388,016 |
| `852a6b0` | 7.54M/s (5.66-9.07), 81.0%, 6,516 | 87 µs (65-134) | 363,520 |

In one run the slowest response exceeded every responder's greatest cutoff age, so its sender had stalled. I suspect the layout, but did not separate it
from the exchange or from the host. It has no measured gain without network traffic, so a local cluster keeps the positional layout. These runs also show
no gain from the exchange at 40M/s; at 10M/s they gave 6.77M/s with 32% BUSY, 491 late and 47 µs, against 5.34M/s with 45%, 545 and 50 µs.

## Beside earlier releases

Medians of runs in turn: goodput, BUSY and refusals, late, maximum.

| Case | Pairs | Now | Release |
|---|---|---|---|
| The open | 7 | 7.37M/s, 81.2%, 3,041, 50 µs | `60d0d57`: 4.82M/s, 88.0%, 5,655, 60 µs; three of its runs and one of the others were contended |
| 10M/s | 7 | 6.35M/s, 36.5%, 408, 30 µs | `60d0d57`: 4.95M/s, 50.5%, 639, 54 µs |
| 5M/s | 7 | 4.47M/s, 10.6%, 283, 38 µs | `60d0d57`: 3.86M/s, 22.9%, 321, 49 µs |
| The open, on a contended host | 5 | 6.92M/s, 82.3%, 4,178, 52 µs | `852a6b0`: 6.47M/s, 83.8%, 2,718, 55 µs |
| A bound of 20 µs | 7 | 8.81M/s, 77.9%, 2,056, 60 µs | `644154a`: 12.2M/s, 69.4%, 2,624, 61 µs |
| The open, `8752f1d`, with the positional layout | 4 | 8.42M/s (7.05-10.4), 78.8%, 6,637, 57 µs (37-150) | `852a6b0`: 7.62M/s (6.65-7.81), 80.9%, 3,791, 96 µs |
| `wide_prices`, `0059be5` | 5 | 3.14M/s, 92.1%, 2,647, 89 µs (53-8,728) | `852a6b0`: 2.91M/s, 92.7%, 2,777, 110 µs (63-943) |
| 49 client processes, `0059be5` | 5 | 8.82M/s, 73.5%, 4,125, 60 µs | `852a6b0`: 6.39M/s, 81.4%, 1,662, 64 µs |
