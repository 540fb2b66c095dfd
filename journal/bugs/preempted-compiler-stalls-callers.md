# A preempted compiler stalls the callers of a method (open)

- **Symptom:** The replication thread sent nothing for 3-25 ms, a few times in a burst, although it had a CPU of its own.
- **Evidence:** During one stall of 10 ms, `perf` found the thread in the JVM's resolution of a call site. A compiler thread of that process had no sample in the stall, and its next one was at the end of a compilation.
  With the JVM's compilation log, four stalls of one burst each coincided with one of its 17 replacements of C1 code by C2 code, such as that of `UnsafeBuffer.putLongRelease`.
- **Cause:** `nmethod::make_not_entrant` first patches the old code's entry, and then unlinks that code from its method. In between, a caller resolves its call, gets the old code again, and repeats. If the compiler thread is preempted there,
  callers spin until it runs again. That took so long because the kernel divides a session's weight among its running threads: beside three spinning ones, a compiler at nice 10 has about 3% of it.
- **The same kind:** A real-time thread that has preempted the compiler spins until it is [limited](../real-time-replicas.md). That fits the stalls of 950 ms, in which a compiler thread was runnable on the spinning thread's CPU. A flush can need
  a kernel worker on that CPU, which would explain why all five replicas stalled. I did not reproduce those stalls.
- **Mitigation:** The compilers of sequencers and guards keep the normal priority, which by calculation is seven times the weight. Its gain was not measured: the one pair of runs had 8 and 14% steal time.
- **What removes the cause:** Without tiered compilation, no code was replaced during a burst. It was not kept, and the commit "Compile sequencers and replicas without tiers" has it:

  | Sequencers and replicas, in alternating runs on 32 CPUs | Goodput of the open, M/s | With tiered compilation |
  |---|---|---|
  | `-XX:-TieredCompilation` | 8.0, 7.8, 7.1 | 8.3, 10.3, 9.2 |
  | With `-XX:InlineSmallCode=2500` too, whose default that flag lowers to 1,000 | 4.7, 5.4, 6.3, 8.4, 8.6, 7.9 | 5.6, 4.9, 6.5, 8.7, 8.5, 8.7 |

  The second variant keeps the burst's rate, but the median response at 100,000/s was 1.2-1.8 µs against 1.1-1.2 µs, and BUSY at 5M/s was 13-43% against 5-45%, higher in five of six pairs.
  In replicas alone, it would leave handshakes to the interpreter, on the voter's thread. I did not measure that.
- **Wrong guess:** A safepoint was suspected of stopping the limiter while the spin goes on. The spinning thread passes through the JVM's runtime in each iteration, so it should stop there too.
- **Test:** None. The window is microseconds long, and inside the JVM.
