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

**No fix is possible in software** for a stopped sender or for stopped responders. A wider margin would remove the third class at the price of BUSY answers, and the maximum would stay.

**Test.** `KnownIssuesTest.responseIsOnTimeWhileTheHostStopsAllResponders`, expected to fail.
