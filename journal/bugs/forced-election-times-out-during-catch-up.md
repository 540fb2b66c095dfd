# A forced election gave up its epoch while the empty replicas caught up

- **Finder:** an independent model tester of the operator's tools, with 3 to 8M orders and a timeout of 50 ms.
- **Effect:** Each attempt used another generation and rebuilt the book. On overloaded CPUs none had completed after 90 s.
- **Cause:** A replica sends no vote while it downloads and stores a snapshot, so the epoch-start block timed out.
- **Fix:** All five replicas grant a forced election, so a further attempt can help only if one has reconnected. Without that, the epoch has no timeout.
- **Test:** `ForcedElectionTest.waitsForEmptyReplicasThatCatchUpSlowly`, seen to fail before the fix. Not rerun on real processes.
