# Statuses that waited in a socket set the step times back

**Found by** an independent model tester of the core, on 85dd046, as a lead. An earlier one had suspected the case of two pauses.

**How it showed.** A starved sequencer that had just started logged that its clock differed from the replicas' by 1 s, on a single host.

**Cause.** `QuorumClock` hid a late status behind the highest offset of the last 5 to 10 s. A process's first statuses have no such offset, and two pauses
outlast it. The replicas then seemed to be behind, and their time replaced the host's.

**Fix.** A status counts only if the network was polled twice in the preceding 0.5 s. The cost: an election right after such a stall can precede the check of the clock, by one heartbeat.

**Test.** `QuorumClockTest`; three of its cases fail without the check. There is no script.
