# Launching processes

A local cluster is nine JVMs that tests, `bench`, `demo` and `replay` start and kill all the time. They must
start quickly, never pause once they serve, and never outlive the launcher. All figures are from a 32-vCPU
AMD EPYC virtual machine that other builds shared (load average 25 to 75), so CPU time is more reliable than
wall time.

## No pause while serving

The first options gave the sequencer a 384 MB heap with a 256 MB young generation, on the guess that start-up
would fit and nothing would ever be collected. `-Xlog:safepoint,gc` during `deep_book.toml` showed otherwise.

| Finding | Cause | Change |
|---|---|---|
| The standby paused for 58 ms in the burst. | Start-up left about 100 MB of the young generation used, and the standby allocated 30 MB more in a few seconds of load. | Both of the next two. |
| 99% of the standby's sampled allocations (JFR, 32 KiB TLABs) came from one method. | Its failure detector read `/proc/PID/stat` with `Files.readString`. | `ProcessMonitor` rereads one open file into one buffer. |
| The time of the first collection depended on how much start-up had allocated. | Nothing emptied the young generation. | `AgentThreads` collects once, before its first thread. That takes 26 to 107 ms. |
| The sequencer's peak RSS was 2.19 GiB with 10M orders. | 384 MB of pre-touched heap, of which 19 MB was live. | The initial heap is 128 MB. |

Afterwards, the same workload showed no safepoint in any sequencer, guard or replica after that collection. Peak
RSS was 1.97 GiB for a sequencer, which includes 205 MiB of lanes and the 128 MB commit trace, and 1.68 GiB for a
replica. Replicas still allocate a few small objects for each flush, so they collect occasionally in a long run.

`-XX:GuaranteedSafepointInterval=0`, the usual advice, is already the default in JDK 25, and is not set.

JVM threads stay off the pinned CPUs because each process restricts all its threads first, and only agent threads
then move. The launcher also starts each child under `taskset`, or a JVM that restarts under load would run its
start-up on the responders' CPUs.

## Start-up time

| Option | Measured | Kept |
|---|---|---|
| Give picocli only the command that is named, not all 26 | CPU time to read the cluster file: 1.9-2.1 s before, 1.4-1.8 s after | Yes |
| A class data sharing archive | 0.70-0.72 s wall before, 0.54-0.59 s after | No. It needs a training run for each build and JDK, and it skips picocli's old class files. |
| `-XX:TieredStopAtLevel=1` on 2 CPUs | Cluster ready in 12-14 s instead of 18-19 s | No. Tests and the demo would run code that production does not. `NOVARA_JAVA_OPTS` can set it. |

With a book of 10M orders the cluster took 28 to 30 s to be ready, against 8 s with 350,000: seven processes each
touch 1.3 GB.

## Restarting a sequencer

Three starts each, with a load average of 22, until the process reported that it had started:

| Variant | Before the warm-up | Warm-up | Total |
|---|---|---|---|
| Plain | 1.3-2.5 s | 2.2-2.6 s | 3.7-5.1 s |
| JDK 25's ahead-of-time cache, trained on a whole warm-up | 0.8-0.9 s | 1.8-2.1 s | 2.8-3.1 s |

I expected the cache's profiles to remove most of the warm-up. They did not: it is 8 s of compiler CPU time, and the cache holds no code. So the
cache is trained without a warm-up, which also keeps its profiles out of the serving path, and the warm-up left the path to readiness.
The sequencer first follows the log, and warms up meanwhile. If it is the only one left, it takes over with cold code.

The JVM maps the cache without a check: with 8 MB of it zeroed, every start crashed. `-XX:+VerifySharedSpaces` would skip a damaged cache at
every later start, and in JDK 25 does not cover its code region. `bin/novara` instead flushes the file, puts its `cksum` into its name, and
rebuilds it if the two differ. `-XX:-AOTAdapterCaching` keeps machine code out of it.

The replay was up to 200M steps. A replica now takes a snapshot when a sequencer without a book asks and the newest one is old.

## Leaving nothing behind

These were compared by reasoning, not measured.

| Option | Why not |
|---|---|
| A shutdown hook alone | It does not run after SIGKILL. |
| Each child exits when its standard input closes | A child that a fault has paused never notices. |
| `prctl(PR_SET_PDEATHSIG)` | It fires when the launching *thread* exits, and fault threads restart children. It deletes no files. |

A shell in its own session reads the children's ids from a pipe. At end of file it kills them and deletes the
directories, so close, Ctrl-C and SIGKILL share one path. `ClusterCommandTest` kills the launcher while a child
is paused.

Ports are chosen below the kernel's ephemeral range. A port from `bind(0)` could be given to an outgoing connection
while its replica restarts.

## Builds

`bin/novara` names each build by a digest of the sources, and a running process holds a shared lock on its build's
directory. Building in place would replace the jars under a running cluster, whose next restart would then mix
two versions.

## A restart on an 8-CPU host

With clients only on its host, a restarted sequencer applied nothing for 12-18 s. The other host handed over only to a standby that had
warmed up, which takes that long on one background CPU. From the kill to the first hundred steps, at 1M/s offered:

| Change, each added to those above | Seconds |
|---|---|
| None | 11.9-18.2 |
| A leader without senders hands over to a standby that has not warmed up | 3.4-5.2 |
| That delay does not double, and start-up runs on the sequencer's own pinned CPUs | 3.7-3.8 |
| The keys and the network load on a second thread, and the warm-up waits until the book has caught up | 2.8-3.4 |

Class initialization times of an idle start, before the last change: 0.06 s in the script, 0.45-0.55 s in the JVM, picocli and the cluster
file, 0.45 s for the keys, 1.0 s to map and touch memory, and 0.45-0.5 s in which the warm-up kept the first connections from the compilers.
Loading the snapshot adds 0.2 s, the handover 0.1 s, and rounds that are too cold to meet their deadline 0.3-0.7 s.
