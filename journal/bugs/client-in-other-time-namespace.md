# A client in another time namespace got only BUSY

**Found by** reading, and reproduced by an independent model tester of the known limits, on 4f839d1.

**How it showed.** A client whose monotonic clock was 15 ms behind was CONNECTED, and got BUSY for every request from an idle venue.

**Cause.** Timestamps are compared with the cutoff, and nothing checked that both come from one clock.

**Fix.** The control file records its creator's offset from `/proc/self/timens_offsets`. A client, guard or sequencer with another offset fails and names the cause.
The word was 0 before, which is the offset outside a time namespace, so the format keeps its version.

**Cost.** A lane directory that 0.4.0 created inside a time namespace with an offset must be deleted at the upgrade.

**Test.** `TimeNamespaceTest`, which failed before the fix. The reproduction passed on 59f5eee.
