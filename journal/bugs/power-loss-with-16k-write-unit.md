# One power loss lost final steps on disks with a 16 KiB write unit

- **Finder:** an independent model tester of the known issues.
- **Effect:** The interrupted write also invalidated up to three earlier flush groups on every replica. The device was modelled, and no real one was tested.
- **Cause:** Groups were padded to 4 KiB only, and the two metadata slots were adjacent.
- **Fix:** 12 KiB of written zeros follow each group (group version 3) and the first metadata slot. Aligning groups in the file would not suffice, because a file system need not align the file on the device.
  **Cost:** each flush writes 12 KiB more, so at low rates the active segment grows four times as fast until its compaction.
  **No fix** for any unit: a larger gap only moves the limit, and two alternating files each endanger their own earlier groups. A unit can also be shared with another file. Refusing a large block size was rejected, because a drive need not report its unit, and copy-on-write file systems report large ones that are safe.
- **Test:** `WriteUnitTest`. It fails with the fix reverted. Larger units were [fixed later](power-loss-with-larger-write-unit.md).
- **Reproduction:** Holds on real processes.
