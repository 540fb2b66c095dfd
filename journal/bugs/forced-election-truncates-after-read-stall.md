# A read stall made a forced election truncate the surviving logs

- **Finder:** an independent model tester of the election fixes.
- **Effect:** After 1.5 s without a response, both survivors cut their logs at an old damaged block, although a snapshot covered it.
- **Cause:** The first [deferred repair](old-damage-on-three-replicas-stops-cluster.md) took a timeout as proof that a block had no copy, and then discarded from the lowest damage on.
- **Fix:** Each holder must have refused that very block, and the operator must confirm the step with `--keep-through-step`. The replica reads the block again, and cuts only there, and never before its snapshot.
- **Test:** `ForcedElectionTest.givesUpNoFinalBlockOnItsOwn`, which fails with the fix reverted, and `DamageTest.abandonsOnlyAnUnreadableBlockAfterTheSnapshot`.
- **Reproduction:** Holds on real processes.
