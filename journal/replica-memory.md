# Growth of a replica's resident memory

## Problem

In ten minutes of `soak.toml`, each replica grew from about 445 MB to 690-795 MB. On separate machines, where nothing was
pruned, replicas grew by at most 4 MB.

## Cause

The suspects were direct buffers and the scratch books of feed replays. The scratch books were a wrong guess. A run in sleeping mode at 1.5M requests/s with `--log-gb 1`, which prunes every second,
reproduced the growth in a minute. Native memory tracking showed a constant heap, and 2 MiB a second more in "Other".

A prune verifies the newest snapshot through a read-ahead buffer that doubles from 4 KiB to 1 MiB. Each size was a new direct
buffer. The JDK frees one only after a collection, and forces a collection only at `MaxDirectMemorySize`, which is 4 GiB. A
replica allocates so little on the heap that none freed them during the run. Replays, snapshot transfers and catch-ups left buffers
in the same way. So the growth followed the count of these operations, not of steps.

## Options

| Option | Outcome |
|---|---|
| A lower `MaxDirectMemorySize` | Not built. It forces full collections, which stop the voter, and a snapshot's copy needs the room. |
| Free each buffer when its reader closes | Not built. A use after that would read freed memory. |
| A pool for each capacity in `FileSystemDisk`; readers return their buffers | Chosen. It also replaces the pool of snapshot chunks. |

The simulated disk overwrites a returned buffer, so that the simulator would notice a later use. `TransferBufferTest` counts
distinct buffers; without the release in `SnapshotFile` it finds 51 instead of 21.

## Result

Resident MiB of the five replicas, by seconds since their start. Pruning begins at about 20 s.

| Seconds | 17 | 34 | 67 | 84 | 130 | 228 | "Other" at the end |
|---|---|---|---|---|---|---|---|
| Before | 415-418 | 447-463 | 511-521 | 543-554 | | | 357 MiB, rising |
| After | 416-418 | 426-436 | 426-436 | 427-437 | 427-437 | 428-437 | 240 MiB, as at 33 s |

The second run applied 258M steps. With the queue of deferred blocks ([feed.md](feed.md)), which adds 32 MiB, a run of 150 s
and 172M steps with a `tail` every 15 s stayed at 489-501 MB from the 20th second on; no replica changed by more than 2 MB.
The ten-minute run at 40M/s was not repeated for this entry.

## Fetched snapshots on the heap

An independent model tester suspected that the snapshot of a full book, up to 412 MiB, exhausts the heap of 1 GiB. By calculation it does not; no full book was run for this.

| Process | Old generation | Live heap of a small venue, measured | Snapshots at once |
|---|---|---|---|
| Replica | 960 MiB | 14 MiB | Two, if it catches up while it backfills |
| Sequencer | 928 MiB | 27 MiB | One. It fetches nothing until the book has loaded it, and a snapshot is final, so only a forced election could discard it earlier. |
