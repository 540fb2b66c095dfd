# A power loss lost flushed blocks on disks with a write unit above 16 KiB

- **Effect:** An interrupted write invalidated earlier flush groups, or both metadata slots. The device was modelled, and no real one was tested.
- **Cause:** The gap after each group, and between the metadata slots, was fixed at 12 KiB.
- **Fix:** The gap follows the unit that sysfs reports or `write_unit_kib` sets, up to 1 MiB. A group of version 4 stores its gap in the unused high byte of its length, so readers need no setting and no offset moves. A unit of 16 KiB still writes version 3.
  **Which attribute:** `physical_block_size` alone would miss a drive that states its unit only as `minimum_io_size`. That of a software RAID is its chunk size, which would inflate every flush, so a stacked device takes it from the disks below it.
  **Rejected:** a gap of 1 MiB on all disks makes a small flush 64 times as large. Refusing a device that reports more than 1 MiB would stop an upgrade for what may be only a performance hint.
  **Cost:** each flush writes at least one unit, also on a hardware RAID that reports its chunk size.
  **Not covered:** a unit that the file system shares between two files.
- **Tests:** `WriteUnitTest`, whose case for 64 KiB failed before, and `BlockDevicesTest` on a fake sysfs tree.
