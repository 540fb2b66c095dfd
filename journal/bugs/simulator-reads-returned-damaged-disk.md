# The simulator's observer failed on an old disk with a flipped bit

**Found by** `bin/novara simulate` on 52a385f. Of the seeds 1 to 20,000, only 12800 failed.

**How it showed.** `ReplicaService.recordFinalBlocks`, which is the simulator's own reader, threw `LogDamageException`. The replica had detected the damage and kept running.

**Cause.** The trace shows a bit flipped in replica 1's third segment in the second cluster, that disk's return in the third cluster, and the exception for the same segment.
The observer tolerates damage only after a flip, and that flag belonged to the process's supervisor, not to the disk.

**Fix.** The flag is part of the disk and of its images. That is stricter elsewhere: a wipe, or a rollback to an intact image, now clears it.

**Test.** `SimulatedDiskTest.flippedBitMovesWithTheImage`. Seed 12800 fails on 85dd046, and passes to its end with only this change. Later faults have changed what each seed does.
