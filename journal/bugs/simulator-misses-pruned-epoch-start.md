# The simulator waited for a final block that only an archive held

- **Finder:** the simulator, with seed 15600, as `NO_PROGRESS`, after [another fix](adopted-epoch-start-of-earlier-restore.md) had changed that seed's course.
- **Effect:** A false alarm: all replicas, clients and the subscriber had reached the last step.
- **Cause:** An adopted disk of an earlier restore had pruned its epoch start, and the others installed its snapshot. The checker read only logs, so its own stopped before that block.
- **Fix:** It reads such blocks from the replica's archive, and checks them like any other.
- **Test:** `SimulationTest.checkerReadsAnAdoptedBlockThatOnlyAnArchiveHolds` runs that seed, which failed before the fix.
