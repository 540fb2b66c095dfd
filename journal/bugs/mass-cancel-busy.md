# A mass cancel of 100,000 orders got `busy` without a fault

- **Found by:** a measurement of release 0.4.0.
- **Symptom:** One run of `gateway/interop/isolation` on a spinning cluster got it. Another never ended, as the tool did after `busy`: it waited for 100,001 messages.
- **Cause:** The first 16 cancellations must fit into a round of 4.25 µs. The sequencer's warm-up sent no mass cancel, so they ran interpreted, and a lost round
  does too little work to get them compiled. The gateway's back-off then let their code leave the caches. These times are of that call on one thread, after the
  warm-up, with the gateway's delays between the attempts, in three or four processes each:

  | Warm-up | First attempt | Retries 1 to 5, after 50 µs | Retries after 1 ms or more |
  |---|---|---|---|
  | 0.4.0 | 43-52 µs | Mostly 2.2-4.0 µs | 9 µs or more, from 2 ms on |
  | With mass cancels | 20-33 µs | 0.3-0.8 µs | Mostly 3-6 µs |

  So a mass cancel that lost its first few retries lost all later ones.
- **Fix:** The warm-up sends 3 mass cancels in 1,000 requests, and the gateway repeats a cancel at once after each delayed attempt. An earlier attempt, a timeout
  of 2 s and a repeat after a revocation, could not help, and stays for failovers: while another host leads, a cancel's `busy` takes 2 s.
- **Test:** `RoundWarmUpTest` and `RequestSchedulerTest.aCancelIsRepeatedAtOnceAfterEachDelay`. Both failed before the fix.
- **Reproduction:** Not rerun: it needs 16 CPUs. The cause rests on the times above.
