# With flushes of over ten election timeouts, no failover completed

- **Finder:** an independent model tester who followed leads from reading the code.
- **Effect:** The standby abandoned one epoch each second.
- **Cause:** Each attempt had the same fixed timeout, and needed new flushes.
- **Fix:** The timeout of the grants and of the epoch-start block doubles after each expiry, up to 64 times, until an epoch is final.
- **Test:** `ProgressTest.aFailoverCompletesWithFlushesOfThirtyTimeouts`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
