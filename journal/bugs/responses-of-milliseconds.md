# Some responses took milliseconds, and thousands a run were late for no known reason

**Found by** `bench`, in several releases.

**How it showed.** Maxima of 2 to 10 ms. Many late responses were `late_other`: neither a freeze of two witnesses nor a stall of the sender explained them.

**Method.** Witnesses run on other CPUs, so they cannot show that a responder ran. In commit `1e91ba3`, which is not part of the product, each responder records the gaps
between its own clock reads, and those around its compare-and-set. `scripts/attribute-late-responses` of that commit assigns every late response to the first class that fits. The runs
had 32 virtual CPUs, and every other one had no `CpuExchange`.

| Class | `open`, 6 runs | 20 µs bursts on a lane at 60% load, 6 runs | `open` with guard 0 and the sequencer killed, 6 runs |
|---|---|---|---|
| The sender stalled between its timestamp and its publish | 881 | 222 | 5,313 |
| A responder decided in time, and stalled before the clock read that dates its decision | 1,473 | 875 | 2,527 |
| Late by under 0.4 µs: a guard's margin of 0.5 µs was too short for its cache miss or a short gap | 153 | 81 | 5,219 |
| No guard ran for more than 0.4 µs between the deadline and the response | 2,300 | 1,099 | 39,102 |
| A guard ran for 0.4 to 0.6 µs | 0 | 0 | 21 |

**Cause.** The host stops virtual CPUs. With one guard left, late responses are ten times as frequent. The second class is probably not late at all: the measurement can only overstate.

These runs and 30 more had 666 responses over 100 µs. The sender had stalled for 176 (up to 2.3 ms), and the round thread and every guard for 490 (up to 1.4 ms). None had another cause. No run repeated
the 10 ms. The records do not tell a stop of a virtual CPU from one by the guest's kernel or the JVM.

**`CpuExchange` is ruled out.** None of the 666 was within 300 µs of an exchange, and 1.4 ms occurred without it. Seven runs of `open` had 455-2,232 late responses with it, and seven had 480-1,733 without.
That spread of one build also exceeds the ratio between releases 0.4.0 and 0.3.0 (6,637 to 3,791, in four pairs). They were not compared again.

**Failed attempts.** The first version left a third unexplained, because it lacked the second class and allowed a guard only 0.1 µs to resume. The second took a killed guard for a running one.

## The guest's kernel and the JVM

In commit `958dd59a`, `scripts/attribute-stalls` runs `bench` under `perf`, with every context switch and page fault, and with the JVMs' logs of safepoints and compilations. Twelve runs on 32 CPUs of Zen 3 had 16,600 late responses at 0.1M, 2M and 5M/s.

| Stop | What the records show |
|---|---|
| A safepoint, a page fault or a deoptimization in a responder | It explains no late response. No server had a safepoint in the phases. |
| A kernel thread preempts a responder | Under 1% of them. The workers of `vm.stat_interval` run every second. A `migration` thread runs every 4 s on both guards' CPUs at once, for 40-55 µs, which is the period of the soft-lockup watchdog. |
| A JVM thread sleeps | Generators did so up to 3,300 times in a run, for up to 19 ms, and a round thread once for 3.9 ms. The stacks that were sampled wait for the lock of a call site whose target was just recompiled. The compilers share the replicas' CPUs, and were still at work 5 s into the phases. |
| No switch and no fault | 99% of them. That leaves the host and hard interrupts, which these records do not separate. |

**No response of these runs took over 0.23 ms, so those of 2-5 ms remain unexplained.** The records exclude one process as their only cause: a guard answers for a stopped round thread, and the request of a stopped sender is BUSY by the time it appears.
I suspected a recompilation between a sender's timestamp and its publish, since `publishNow` reaches its last tier only in the first phase. Eleven starts of a sender whose compilers were starved had no stall over 0.1 ms there.

The BUSY of a run's first 200 ms at 5M/s was not reproduced as an effect of the start. In six runs of the open's flow whose generators kept up, it was 3-28%, and any later 200 ms varied as much.
One run of `old_targets` did have twice the BUSY in the first 0.5-0.9 s of each phase, while its generators slept in the JVM and then sent their backlog at once. That cause was not isolated.

## Two causes were ours

The late responses of further runs, on 20 CPUs of a Zen 5 with 5 generator threads, were sorted by their timestamp modulo the guest's tick of 4 ms. That tick stops every CPU within a microsecond, for 30-80 µs.

1. **A slow staging carried a request into the closed interval.** A client checks that interval when it stages, but `publishNow` reads the timestamp afterwards. At 10M/s, 42% of a run's 24,000 late responses had a timestamp in the last
   5 µs before a tick, and 97% of those had taken over 6 µs to stage. A generator that lags sends batches of 48, so this grows with its load. Others were staged before a freeze, and stamped before any responder had resumed.
   Such requests now keep their staging time, for which a cutoff comes before the freeze.
2. **The round thread reopened the lanes while every guard was still stopped.** Its first rounds after a freeze are slow, and nobody answered for them. It now answers the requests in flight with a cutoff
   for which clients still refuse, and waits for a guard's decision (`GuardWait`). With dead guards it waits once, for 60 µs.

Each change was switched on and off every 34 ms within a run. The pairs are without it and with it.

| Change | Flow and offered rate | Late responses | BUSY and refusals in % |
|---|---|---|---|
| The wait for a guard | `open`, 2M/s | 796; 647 | 11.9; 12.0 |
| | `old_targets`, 2M/s | 795; 620 | 19.3; 19.3 |
| | `open`, 8.3M/s of 20M/s | 8,633; 8,482 | 36.9; 35.0 |
| | `open`, 8.9M/s of 10M/s | 13,401; 10,850 | 24.4; 25.1 |
| The staging time, beside that wait | `open`, 8.8M/s of 10M/s | 6,425; 1,187 | 45.0; 45.1 |
| | `open`, 5M/s, three runs | 706; 1,115. 1,165; 1,636. 146; 104 | 11.7; 12.2. 11.2; 11.3. 2.5; 2.3 |
| Only the time before a closed interval, a first version | `open`, 4.2M/s of 10M/s | 22,587; 11,489 | 38.2; 38.3 |

Late responses come in groups, so a count of 1,000 varies by about a fifth, and the wait's gain is near that noise. The late BUSY responses that the sequencer itself gave fell by 45-76% in the four runs, which is its mechanism.
At 5M/s a staging is short, and the second change cannot gain. Two of those runs rose, so the third counted the requests that kept their staging time: there were 6,710 in 40M, and none was late.
The first version left the requests that were stamped after the freeze.

**Tests.** `GuardWaitTest`, and two tests of `RequestChannelTest` whose requests are published in a closed interval and in a freeze.

## What remains

**No fix is possible in software** for a stopped sender or for stopped responders. A wider margin would remove the third class at the price of BUSY answers, and the maximum would stay.

**Test.** `KnownIssuesTest.responseIsOnTimeWhileTheHostStopsAllResponders`, expected to fail.
