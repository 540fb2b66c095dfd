# Real-time priority for replicas

## Problem

Late finality notices had spent most of their time on replicas, whose voter and flush threads waited for a CPU. A short time slice
[had shown no gain](replica-scheduling.md). In a prototype, `SCHED_FIFO` for both threads and `SCHED_IDLE` spinners on their CPUs cut late notices
from 4.2% to 0.12%, in turns of one run. `SCHED_FIFO` alone gave 3.3%, and spinners alone had made an earlier build worse.

## Design

- Both threads get the lowest real-time priority, and the thread that limits them [the next higher one](bugs/real-time-limit-cannot-preempt.md). Without `RLIMIT_RTPRIO` = 2 there are no spinners either.
- Each CPU in a replica's `cpus` gets one spinner. Unlike in the prototype, the CPU of the disk's interrupt gets none, unless it is among them.
- A spinner waits in `pthread_spin_lock`. A loop in Java would make each safepoint wait for the thread with the lowest priority.
- `SCHED_IDLE` yields only within a session, and each local process has its own. The spinners ask for a slice of 6 ms, so that other threads
  preempt them when they wake. That was reasoned from the scheduler's rules, and not measured.
- Not tried: a wake-up latency of 0 through the kernel's PM QoS. It needs root, and it either covers all CPUs or outlasts the process.

## The first version stalled replicas for a second

Each thread checked its own CPU share between duty cycles. In four of five runs the new `stage_max_nanos` counters showed a flush of 967-997 ms, which the
quorum mostly hid. Samples of `/proc` showed the real-time thread running without a break, each time with a C1 or C2 thread runnable on the same CPU. So
it most likely spins inside the JVM for the compiler thread that it has preempted, until the kernel's limit on real-time threads acts. The place in the JVM
was [identified later](bugs/preempted-compiler-stalls-callers.md). A check between duty cycles cannot see that, so a third thread now reads both CPU clocks every 4 ms. It gives a thread the normal policy while
it uses over three quarters of a CPU. The third thread could meet the same spin while its own few methods are compiled; no run has shown that.

## Measurement

The burst of `open.toml` on 20 CPUs, five of them for the replicas. Builds used the other CPUs and the same disk, and the steal time was under 1%. The runs are in
their order. Slow means over 2.5 ms, and the last two columns cover the whole run.

| Variant | Applied, M/s | Late notices | p50, ms | p99, ms | Slow quorums | Longest flush, ms |
|---|---|---|---|---|---|---|
| Unprivileged | 7.4 | 1.49% | 3.2 | 10.9 | 51% | 28 |
| First version | 3.3 | 1.09% | 2.1 | 10.4 | 15% | 34 |
| First version, no spinners | 7.4 | 1.62% | 2.3 | 11.3 | 5.7% | 967 |
| Unprivileged | 7.8 | 1.31% | 2.8 | 12.2 | 32% | 25 |
| First version | 5.8 | 2.14% | 2.1 | 14.4 | 4.6% | 997 |
| First version, no spinners | 9.1 | 1.93% | 2.0 | 16.2 | 4.2% | 993 |
| First version, sampled | 4.2 | 1.60% | 2.1 | 19.4 | 9.1% | 980 |
| Final version | 4.0 | 0.39% | 2.0 | 6.8 | 0.2% | 8 |
| Final version, sequencer paused | 4.1 | 1.29% | 2.8 | 10.6 | 24% | 13 |
| Final version | 6.3 | 0.04% | 1.8 | 3.3 | 0.6% | 16 |
| Unprivileged | 9.0 | 0.47% | 2.7 | 6.3 | 39% | 15 |

The targets of 0.01% and 3 ms are missed. The outage of the paused sequencer was 63 ms, of which the takeover took 5.5 ms; the rest is unexplained. On an idle host, the default gave 21-29 ms, against 19-21 ms for 0.5.0 in turn with it.
Replicas on two cores, and a tmpfs, were not measured.

## Spinners cost the round here

Every run with spinners applied less (3.3-6.3M/s) than every run without (7.4-9.1M/s). The likely cause is that virtual CPUs share cores and power on the host.
Runs with the priority alone had a similar median and share of slow quorums. On-time goodput is the number that matters, so **the spinners are off by default**.
`-Dnovara.replica.spinners=true` turns them on, for replicas on virtual machines that share no host with a round thread. The default, which is the final
version without spinners, has no run of its own in the table, and its late notices may be closer to the unprivileged ones.

## The encoder has no cheap gain

`EncoderBenchmark` offers 40M steps/s with fills to the encoder thread. It takes 23-25 ns a step in the median on otherwise idle CPUs, with a p90 of 24-35 ns,
and 40 ns beside builds. So it carries 40M steps/s only just, and only on a quiet core. A profile showed no dominant part; the copy from the step queue was the largest.

| Variant, in turns of one process | Time ratio |
|---|---|
| One pass that splits steps into columns directly from the step queue | 0.98, 0.98 |
| The same, after a copy of 512 steps | 1.02 |
| The same, after one load from each cache line of 512 steps | 1.02 |

I had expected 0.8. None was kept. Commit `fada8566` has the streaming encoder, and an unmeasured detection of a stopped sequencer after 3 ms.
