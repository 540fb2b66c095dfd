# One pool of test JVMs

## Problem

CI took 17-20 minutes on 32 CPUs, most of which were idle. Maven starts a module only when the tests of its dependencies have ended, so `cli`,
`gateway` and `distribution` ran one after another. Within `gateway`, one class set the time.

| Test time of 0.5.0, on 12 loaded CPUs | Seconds |
|---|---|
| All classes, summed | 3,525 |
| `gateway`; `cli`; `simulator` | 1,475; 1,125; 535 |
| `GatewayRestartTest` alone | 741 |
| The nine modules that start no cluster | 224 |

## Options

| Option | Verdict |
|---|---|
| More Surefire forks, and JUnit's concurrent execution within a class | The modules still run in turn, and tests that share a JVM would have to be made thread-safe. Not built. |
| One module that runs all test jars through `dependenciesToScan` | It merges the class paths. Tests start servers with their own class path, and would no longer notice a missing dependency. Not built. |
| A Maven process for each module | Maven 3 resolves a sibling module only from the same build or from the local repository, so this needs `install`. Not built. |
| Maven only builds, and a script runs JUnit's console launcher for each class | Built, as `.ci/run_tests.py`. |

A slow class is split by the length of its methods' names, modulo the number of parts. That needs no list of methods, so no test can be
left out. `.ci/test-durations` only orders and splits classes; a class that it lacks still runs.

I checked the runner with planted classes: a failing Jupiter test, a failing jqwik property, a parameterized test, all in a class of three
parts, and a test that calls `System.exit(0)`. It reported the three failures and the three passes.

## What a cluster test costs

With a dozen sleeping clusters on 12 CPUs, 45% of the CPU time went to threads that poll every 100 µs, and 23% to the JIT compilers. Stopping at
the first compiler cut one class from 109 to 75 CPU seconds. I did not adopt that, because the tests would then never run the optimized code.

## From 792 s

New tests brought CI back to 792 s. These changes were made on a host whose load made a timing of the whole suite meaningless, so **their gain is an estimate.**

| Change | Expected gain |
|---|---|
| The short audit runs beside the linted build | The shorter of the two, about a minute |
| Only `ArchiveTest` runs alone, instead of its whole module | A few seconds |
| The slow classes of the gateways and the simulator start early | A shorter tail |

Not adopted: ten workers instead of eight, which could save a fifth of the pool's time, because no run showed that the cluster tests tolerate that load. Nor the audit in the pool, because it would then share its CPUs with the simulator's threads. The first compiler alone for the tests' commands cut one `novara controls` from 2.4 to 1.6 CPU seconds, in one run,
but on 32 CPUs the second compiler runs on CPUs that are idle.

## From 1,095 s

| Phase of one run on 32 CPUs | Seconds |
|---|---:|
| The audit's build | 22 |
| The linted build, beside the short audit | 218 |
| The pool: 5,973 s in eight workers | 747 |
| `ArchiveTest`; jcstress | 78; 30 |

No test could start before Error Prone had ended. The tests now run on a plain build, and `.ci/lint` builds a copy of the sources as one job of the pool, so no more jobs run at once.

Three parts of `PlantedBugTest` each used every CPU while the first clusters started. That [closed a Logon](bugs/cold-gateway-closes-first-logon.md). It probably also explains why `RestoredKeysTest` took 640 s instead of its earlier 246 s.
The simulator's tests and the linter have no deadline, and now run with `nice -n 19`.

Not adopted: one JVM for the 245 classes that take at most 3 s. It would save at most a minute, and end their isolation.

A failed run kept only the last 2,000 characters of its output, which named one of two failed tests. The output now ends with a line for each.

## Two raised timeouts

Both were checked for a slowdown that they could hide, and have their earlier values again.

| Test | Timeout | Measured on a loaded host |
|---|---|---|
| `KilledClusterUpgradeTest`, until a client of an old release has its outcomes | From 10 s to a minute | 14-69 ms in all four cases |
| `OperationsTest`, for `status` with one killed and one paused replica | From 1 s to 5 s | With the default of 1 s, release 0.5.0 and this one each named exactly those two replicas in five of five calls. |
