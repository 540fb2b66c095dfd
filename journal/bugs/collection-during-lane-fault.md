# A garbage collection during a fault on a lane file ends the sequencer (open)

**Found by** reading, when the repair of lane files was designed.

**How it shows.** A thread that faults on a truncated file reaches no safepoint. A collection that starts in that millisecond stops the thread that would repair
the file. The JVM aborts after 10 s. By reading, another sequencer on the host repairs the same file, which ends the fault; so it needs a host with one sequencer, or a full tmpfs.

**No fix was found.** The repair must run without the JVM. A signal handler that maps memory over the lane needs native code. No function of the C library
does that with a signal's arguments. A guard process could restore the size, but not make space. The effect is a crash, which loses no final step.

**Test.** `CollectionDuringFaultTest`, expected to fail. Without its collection it passed.
