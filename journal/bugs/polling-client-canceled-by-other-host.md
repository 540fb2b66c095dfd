# Cancel on disconnect removed the orders of a client that never stopped polling

**Found by** an independent model tester with a history checker, on 4f839d1.

**How it showed.** An idle client polled on host A, and another firm's orders drew the lead to B. B canceled the first firm's orders after the timeout.

**Cause.** The active sequencer read only its own lane directory.

**Fix.** Each sequencer sends a `PollReport` every 10 ms by default, with the named firms whose heartbeat changed, and the replicas relay it. The first guard of a lane directory sends it too,
so that a firm stays connected while its host's sequencer restarts. The guard reads the records with `read`, because it cannot survive the truncation of a mapped file. A field in the
existing report was rejected: that comes only twice per election timeout, which can exceed a firm's timeout, and guards send none.

**Cost.** The replication schema becomes version 5. With several lane directories and a registered client, each sequencer and first guard of its host sends 532 bytes to each replica per report
interval. A cancel that rests on reports comes up to four intervals later. The interval was one finality bound at first, which made that over 1 s in the sleeping mode; the history checker reported it. A client that polls on a host that does not lead keeps its orders although it cannot cancel them there; it can release the firm.

**Test.** `DisconnectScenarioTest.clientThatPollsOnAStandbysHostKeepsItsOrdersUntilItStops` failed before the fix. `PollReporterTest` covers the guard's reader, which the simulator does not run. The reproduction passes on 696ae86.
So does a variant that kills the client's sequencer, and closes the client 8 s later. `drawnFaultsCancelExactlyTheOrdersOfADisconnectedFirm` checks the rules against a model; all eight seeds fail on the code before the fix.
