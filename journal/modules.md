# Modules and class paths

## Problem

`cli` reached the servers only through `testkit`, so every server loaded the simulator and the fault injectors, and
accepted a hidden `--fault-switch`. `testkit` also held about 6,900 lines of other modules' tests, because it alone
could see their fixtures.

## The position of `runtime`

| Option | Result |
|---|---|
| Above `protocol` | Rejected. Lane files need `MappedFile` and `ProcessLock`, the codec needs `UncheckedArrays`, and certificates need `KeyDirectory`. Three packages would have been cut in the middle. |
| Below `protocol` | Chosen. The transport and the process code need only the exceptions and `Limits`, and `ClusterConfig` adds `VenueSettings` and `Ranges`. |

The classes kept their package names, because programs import `KeyDirectory` and `NovaraException`. So `dev.novara.protocol` and
`dev.novara.consensus` each spanned two jars, and the client did not run on the module path.

## One module for each package

| Option | Result |
|---|---|
| Rename the packages of `runtime` | Rejected. Programs import `NovaraException` and `KeyDirectory` from it. |
| Move all of `dev.novara.protocol` down into `runtime` | Rejected. Programs also import `StepBatch`, so the order types and the step layout would be in a module about transport and threads. |
| Merge `runtime` into `protocol` | Chosen. No name that a program uses changes, and it needs one jar fewer. Only `ClusterConfig` changed its package. |

The client's two jars are automatic modules with fixed names, as Agrona is. `ArchiveTest` compiles a firm's module with `javac`: the source
launcher resolved the automatic modules a second time, and refused the result. The module name also moved every Javadoc page
into a subdirectory, until `legacyMode` was set.

`cluster` holds the cluster file, the launcher and the server commands. Those commands are there because `bench` and `gateway`
extend them. The launcher names the entry point of `cli` only as a string, so the tools need `cli` for their tests alone.

## Commands outside `cli`

`bench` and `simulator` depend on `cluster`, and `Main` finds their commands with `ServiceLoader`. `bin/novara` adds their
directories to the class path for their own commands. A second main class for each would have repeated the error handling
and split `--help`.

`bench` starts its servers on the production class path. Only a partition or a slow disk needs code inside a server, and
only then does it start subclasses of the server commands.

The first assembly used one `moduleSet` for each directory. The plugin resolved them together, and each directory got all
26 jars. Dependency sets with transitive filtering work, provided that the tools declare the modules below them as `provided`.
`ArchiveTest` lists the packages in `lib/*.jar`, and reads the class paths of the demo's servers.

## Test fixtures

Maven refuses a cycle even if one edge has test scope. Two fixtures would have formed one:

- `SimulatedDisk` implements the replica's `Disk`, `simulate` needs it, and so do the replica's tests. Shipping the replica's
  test jar was rejected. The replica's tests compile that one package from the simulator's sources instead.
- The client's tests need a real round, and the round's tests need the client's package-private `RequestChannel`. Both are in
  `client`, whose tests depend on `sequencer`.

## What was merged, and what was not

The audit had its own cluster-file parser and launcher. That parser repeated the defaults of the bounds, and that launcher
left its processes running after a SIGKILL. It now uses `ClusterFile` and `ProcessSupervisor`.

| Classes | Why they stay apart |
|---|---|
| The audit's checker and book | They are independent on purpose. |
| The history check of `bench` | It compares digests in constant memory, at tens of millions of steps a second. The others keep every request. |
| The checkers of the simulator and of the client's tests | One checks a cluster against the replicas' final log. The other checks each callback against a scripted log, and the client cannot depend on the simulator. |
| The three fault injectors | One follows the command line, one draws faults for real processes, and one acts on simulated hosts in virtual time. They share no logic, and their names now say which is which. |

## Allocation tests

One test passed if 5 of 20 passes allocated nothing, and another allowed 4 KiB. The tolerance was for class loading and for
the strings that a request for compilation interns on the calling thread. Those happen once each, so the tests now run until
20 consecutive passes allocate 0 bytes, and fail after 200. One object in 20 passes fails them.

## jcstress

jcstress creates a state for each sample, and a lane with its book and round engine is far too expensive for that. States
take a long-lived lane from a pool instead, which also makes each sample overwrite the slot of an earlier one. Strides of 4
keep the pool small. With a compare-and-set that is not atomic, over 1% of the samples were violations, so the actors overlap.

## A live venue

`bench --config` needs a mark that the cluster was created for testing. A key in the cluster file was rejected, because a
file that was tried on a test cluster is what an operator copies to production. The mark is a file beside the keys. "Has
traded" is read from the feed: the final step is above 0 on a new venue, which logs its limits, and a firm's last id is 0
again after an id reset.
