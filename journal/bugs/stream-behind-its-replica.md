# A synced replica never got the last blocks of an idle log

- **Finder:** the simulator, in one of 20,000 seeds.
- **Effect:** The replica stayed four blocks behind until more steps arrived.
- **Cause:** While the link from the sequencer was congested, the replica went on fetching from a peer. The stream then waited for a block that the sequencer had evicted.
- **Fix:** A stream that its replica has overtaken continues after the last vote.
- **Test:** `ProgressTest.aReplicaThatOvertakesItsStreamThroughAPeerGetsTheLastBlocks`. It fails with the fix reverted.
- **Reproduction:** Only in the simulator.
