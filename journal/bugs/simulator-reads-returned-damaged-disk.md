# The simulator's observer fails on an old disk with a flipped bit (open)

**Found by** `bin/novara simulate` on 52a385f. Of the seeds 1 to 20,000, only 12800 fails.

**How it showed.** `ReplicaService.recordFinalBlocks`, which is the simulator's own reader, threw `LogDamageException`. The replica had detected the damage and kept running.

**Cause.** From the trace and by reading: a bit was flipped on a disk, which came back after a later restore. A replica now keeps its log's end
until the repair, so the observer reaches the damaged block. It tolerates that only while `hasFlippedBit` is set, and the returned disk does not set it.

**Fix.** Not attempted. The flag should travel with the disk's image. The rest of that seed has therefore not been checked.

**Test.** None; `novara simulate --seed 12800` shows it on that commit.
