# A power loss lost flushed blocks on disks with a write unit above 16 KiB

- **Effect:** An interrupted write invalidated earlier flush groups, or both metadata slots. The device was modelled, and no real one was tested.
- **Cause:** The gap after each group, and between the metadata slots, was fixed at 12 KiB.
- **Fix:** The gap follows the unit that sysfs reports or `write_unit_kib` sets, up to 1 MiB. A group of version 4 stores its gap in the unused high byte of its length, so readers need no setting and no offset moves. A unit of 16 KiB still writes version 3.
  **Which attribute:** `physical_block_size` alone would miss a drive that states its unit only as `minimum_io_size`. That of a software RAID is its chunk size, which would inflate every flush, so a stacked device takes it from the disks below it.
  **Rejected:** a gap of 1 MiB on all disks makes a small flush 64 times as large. Refusing a device that reports more than 1 MiB would stop an upgrade for what may be only a performance hint.
  **Cost:** each flush writes at least one unit, also on a hardware RAID that reports its chunk size.
  **A unit that two files share:** a write to the adjacent file could invalidate only the newer metadata slot, and the replica then silently returned to its previous promise. The file now has a gap at both ends too. A unit of 16 KiB first kept the old layout, because release 0.5.0 would read only one slot of the new one, and that left the bug open for the default. The records now have version 4, so that release refuses them instead. A segment needs no such margin for safety: damage to its first group is detected, and peers supply the blocks. No layout helps if the file system splits a gap from its data.
- **Tests:** `WriteUnitTest`, whose cases above 16 KiB fail with the fixed gap; `CrashRecoveryTest` and `DirectoryFuzzer` with a unit of 32 KiB; and `BlockDevicesTest` on a fake sysfs tree.
