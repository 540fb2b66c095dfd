# A refused `open` through a symbolic link released the running client's lock

- **Found by:** an independent model tester of the clients, on real processes, in 2 of 2 runs.
- **Symptom:** After the next garbage collection, another process traded on the lane.
- **Cause:** `ProcessLock` knew its own locks by path. A second path opened the file again and leaked the channel, and closing any descriptor releases a process's POSIX locks.
- **Fix:** Such a channel stays open until an attempt finds that this process no longer holds the lock. The attempt is refused as any other. That also covers a bind mount and a second class loader, and costs one descriptor for each path.
- **Correction:** An independent model tester of the fix found that the collection of the refused class loader still closed its `FileChannel`. An `AsynchronousFileChannel` has no cleaner.
  `anAttemptOfAClassLoaderThatIsThenCollectedKeepsTheLock` failed before that.
- **Test:** `ProcessLockTest.anAttemptThroughAnotherPathIsRefusedAndKeepsTheLock`, which failed before the fix.
- **Reproduction:** It passes.
