# Segment compaction and the trade record

## Problem

At 1,000 orders/s a replica wrote 7 to 10 GB an hour. Nearly every step is a block and a flush of its own, and a flush starts a new
4 KiB page so that no write touches durable data. `prune` could not help: the first snapshot came at step 200 million.

## Options

| Option | Outcome |
|---|---|
| Append to the last page and write it again | Not built. A torn write could destroy blocks that were voted for. |
| Seal or flush less often | Not built. 300 bytes a step needs 14 steps a flush, which is 14 ms at this rate, above the finality bound. |
| Compress closed files | Not built. Seeks and every reader would need a second format. |
| Copy a closed segment into full groups, and rename | Chosen. The format and the readers stay. |

A real cluster that took Poisson arrivals at 1,000/s for 75 s had 2,630 bytes a step before the copy and 114 after it: 0.4 GB an
hour. The disk still receives the padded writes once. A full segment takes about 3 s to copy, and 25 s to fill.

A segment is copied if its size exceeds 256 bytes a block plus 40 a step. That needs no marker and no scan, and skips the dense
segments of a busy venue. Only final segments are copied, so no truncation can meet a copy. Old segments of version 1 are
compacted too, newest first.

An open file keeps its old layout, but a reader may have taken its position from the cache of recent groups and open the file only
after the rename. Waiting until a segment has left the cache does not close that race. A reader that used the cache therefore
seeks once more in the file alone before it reports damage.

## Snapshots by time

A snapshot alone did not let `prune` archive anything at low rates, because it covered no closed segment. A snapshot by time or on
request now closes the active segment first.

## Finality in files

`trades --directory` must print only final trades, and the files did not say what is final. The last snapshot is up to a minute old,
and a write of the metadata would be a second flush. Every group after a segment's first had an unused checksum field, which now
holds the count of blocks that are not final. An idle replica already wrote an empty group, and now also does when finality advances.
