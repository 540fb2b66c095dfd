# Writes to one lane's files made every other lane lose fills

**Found by** an independent model tester of the book and the round, on 4f839d1.

**How it showed.** While the user of lane 1 called `pwrite` on its two files in turn, the client of lane 0 got 12,086 event gaps in 30 s.

**Cause.** All lanes share one inotify queue. The writer overflowed it, and an overflow counted as damage to every lane.

**Fix.** Each watch is `IN_ONESHOT`, and is renewed when its `IN_IGNORED` is read, so a file has about two events in the queue. Renewing at the `IN_MODIFY`
could modify the old watch just before the kernel removes it. The renewal names the file by a descriptor, so it survives a deletion. An instance for each lane was
rejected: the default limit is 128 for a user, and three sequencers can have 64 lanes each.

**Cost.** One descriptor for each lane file, and one system call for each reported modification.

**Test.** `ModificationWatcherTest.floodOnTwoFilesNeitherNamesNorHidesAThird`, which failed before the fix. The reproduction passed on 90f9340.
