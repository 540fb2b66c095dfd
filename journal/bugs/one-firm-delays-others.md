# One firm can make the others BUSY, or fill their tmpfs

**Found by** reading. All three are open.

| Trigger | Why no fix was found | What limits it | Expected failure |
|---|---|---|---|
| A lane's user truncates its file | The round must read that file, and a user who can store to a file can truncate it. The faulting thread can only repeat its access until another repairs it. A handler that maps memory needs native code, and its signal and `mmap` would still take about the bound. Sealed files need another way for every client to open a lane; see [the options](../truncated-lane-files.md#options). | [Fewer than 800 repairs a day](slow-damage-stalls-rounds.md) for each lane | `CollectionDuringFaultTest.aRoundPassesATruncatedLaneBeforeItsRepair` |
| A firm sends a long order | Steps are applied one at a time, so the result of a later request depends on the whole long order, and cannot be known within the bound. To let others pass, or to limit an order's fills, would change the matching rules. | [A penalty](../firm-time-share.md) for each long order | `FirmGateTest.longMassCancelMakesNoRequestOfAnotherFirmBusy` |
| A local user fills the tmpfs | Only root can set a quota. A private mount does not help, because a lane's user can grow its own files. The sequencer could create state files of the default size in advance, but that takes 7 MiB for each lane, used or not, and helps no client that chooses another size. | The lanes' pages are allocated, so running clients continue. A state file on another file system is not affected. | `FullLaneFileSystemTest.aFirstClientOpensItsLaneAfterAnotherUserHasFilledTheFileSystem` |

No request gets a wrong answer in any of them.
