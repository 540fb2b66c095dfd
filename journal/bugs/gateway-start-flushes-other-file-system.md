# As root, a gateway did not start below a file system without `fsync`

- **Found by:** a model, by reading.
- **Symptom:** With its directory on a tmpfs that was mounted inside a procfs, the gateway exited with "cannot open .../store: Invalid argument".
- **Cause:** [A start flushes](gateway-store-files-not-durable.md) every parent directory that its user may write, which for root included those above the mount point.
- **Fix:** It stops at the store's file system. The gateway creates no mount point, so it has created no parent beyond one.
- **Test:** `StoreDurabilityTest.aStartFlushesNoDirectoryOfAnotherFileSystem`, which failed as root before the fix.
- **Reproduction:** It passes.
