# A log without its newest segment read as intact

- **Finder:** an independent model tester of storage and recovery.
- **Effect:** Two such replicas and a late third elected a log without a final order.
- **Cause:** Each segment names its predecessor, but nothing named the last.
- **Fix:** Metadata version 3 stores the last segment and block at a start, at a stop, after each new segment and once a second. `LogBounds` compares them at a start and for the offline commands, which also covers a cut or zeroed end. It costs the flush thread one more flush a second, after a vote. Less than that second can be lost unnoticed during a reboot, which counts as a rollback.
- **Test:** `LogBoundsTest`. It fails with the fix reverted.
- **Reproduction:** Holds on real processes.
