# Modules and class paths

## Problem

`cli` reached the servers only through `testkit`, so every server loaded the simulator and the fault injectors, and
accepted a hidden `--fault-switch`. `testkit` also held about 6,900 lines of other modules' tests, because it alone
could see their fixtures.

## Where `runtime` stands

| Option | Result |
|---|---|
| Above `protocol` | Rejected. Lane files need `MappedFile` and `ProcessLock`, the codec needs `UncheckedArrays`, and certificates need `KeyDirectory`. Three packages would have been cut in the middle. |
| Below `protocol` | Chosen. The transport and the process code need only the exceptions and `Limits`, and `ClusterConfig` adds `VenueSettings` and `Ranges`. |

The classes kept their package names, because programs import `KeyDirectory` and `NovaraException`. The cost is that
`dev.novara.protocol` and `dev.novara.consensus` each span two jars, so the client works on the class path but not on the
module path. For the same reason, `ArchitectureTest` finds a class's module from its file, and not from its package.

## Commands outside `cli`

`bench` and `simulator` depend on `cli`, and `Main` finds their commands with `ServiceLoader`. `bin/novara` adds their
directories to the class path for their own commands. A second main class for each would have repeated the error handling
and split `--help`.

`bench` starts its servers on the production class path. Only a partition or a slow disk needs code inside a server, and
only then does it start subclasses of the server commands.

The first assembly used one `moduleSet` for each directory. The plugin resolved them together, and each directory got all
26 jars. Dependency sets with transitive filtering work, provided that the tools declare `cli` as `provided`.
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
