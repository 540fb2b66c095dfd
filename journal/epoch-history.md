# A history of any length

## Problem

Each limit on the count of epochs stopped the venue for good, because the history only grows.

| Epochs | Limit |
|---|---|
| 52,400 | The whole history travelled in one frame: in a join, a history update and each snapshot chunk. |
| 65,536 | The finality record was full, and the sequencer exited. |
| 838,000 | A segment's or snapshot's prefix exceeded 16 MiB, and then counted as damage. |
| 1,048,576 | The feed client refused the history. |

## Options

These were compared by reasoning.

| Option | Result |
|---|---|
| Keep only the newest epochs | A replica that was away for longer cannot compare its log, and a client cannot resolve an old result or find the last common step after a restore. Each needs a second protocol. |
| A shorter encoding | It only moves the limit. |
| Differences in bounded pieces | Chosen. A standby sends its history while it waits, so a takeover sends one entry. |
| A ring in the finality record | Clients compare the whole history, so each would need a feed. |
| A sparse finality file for 2^31 epochs | 32 GiB of address space per seat in every client, and SIGBUS on a full tmpfs. |
| Extents at the end of the finality file | Chosen. One `mmap` per 65,536 epochs. |

Appending an epoch copied the list, so scanning a log of n epochs took n² time. Histories now share one array with their prefixes.

## What remains

An epoch takes about 400 bytes of a sequencer's heap, by calculation: one entry for itself and one for each replica. The default heap
of 1 GiB therefore holds about a million beside the largest snapshot, which is an election every 30 s for a year. `-Xmx` raises it. Each segment and snapshot
repeats the history, at 24 bytes an epoch.
