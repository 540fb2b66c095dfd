# SIGTERM during a sequencer's warm-up revoked results

**Found by** an independent model tester that checked recorded histories, on 4f839d1.

**How it showed.** A restarted sequencer took the lead while it warmed up. SIGTERM then ended it with exit code 143, and 4 to 98 results were revoked.

**Cause.** `ServeCommand` registered its shutdown hook after the start, which included the seconds of the warm-up.

**Fix.** The hook is registered first. For a sequencer it waits until the threads run, and then hands over. It does not wait for the warm-up: on a busy host that can
exceed the 15 s after which systemd kills the process. Any other process that is still starting exits at once with 0, because it has confirmed nothing that a crash could lose.
A signal before the JVM has parsed the command line still gives 143, and no process serves then.

**Cost.** None.

**Test.** `StopDuringStartTest` blocks the start on a pipe. Its three cases failed before the fix. The reproduction passed on 59f5eee. An earlier run on three CPUs never got its spinning cluster healthy.
