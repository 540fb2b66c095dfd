# A garbage collection during a fault on a lane file ends the sequencer (open)

**Found by** reading, when the repair of lane files was designed.

**How it shows.** A thread that faults on a truncated file reaches no safepoint. A collection that starts in that millisecond stops the thread that would repair
the file. The JVM aborts after 10 s. By reading, another sequencer on the host repairs the same file, which ends the fault; so it needs a host with one sequencer, or a full tmpfs.

**Fix.** The repair must run outside that JVM. Each guard checks the files' sizes every 500 ms, without allocating, and extends one that is short twice in a row. That ends the fault, and the collection proceeds.
It leaves a detached lane to its sequencer, and the files of a directory that was created again alone.

**Still open.** No other process can make space, so a hole on a full tmpfs still ends the sequencer, and so does a truncation while no guard runs. Only a signal handler could map memory over the lane then. It needs native code, because no function of the C library
does that with a signal's arguments. The effect is a crash, which loses no final step.

**Cost.** Two `stat` calls for each lane every 500 ms, on a background CPU.

**Test.** `CollectionDuringFaultTest.aGuardEndsAFaultAfterACollectionHasStarted`. The same child without a guard aborts, in `aRepairWithoutAGuardEndsAFaultAfterACollectionHasStarted`, which is expected to fail.
