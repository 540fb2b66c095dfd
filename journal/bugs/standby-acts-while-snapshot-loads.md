# A standby downloaded a second snapshot, or kept a won epoch, while it loaded one

- **Finder:** a model review of snapshot transfers.
- **Effect:** A snapshot of 16M orders takes 412 MiB, so a second one exceeded the heap of 512 MiB. A winner that was still loading held the lead for seconds, although another sequencer had a book.
- **Cause:** Both decisions looked at the log's position, which moves when the download ends, and not at the book's.
- **Fix:** A sequencer fetches nothing until its snapshot is loaded, and the "No book" rule uses the applied step. The heaps of sequencers and replicas may grow to 1 GiB, so that a long epoch history fits beside one snapshot.
- **Test:** `ProgressTest.aStandbyDownloadsNoSnapshotWhileItLoadsAnother` and `FailoverTest.aWinnerWhoseBookIsStillLoadingLeavesTheLeadToASequencerThatHasOne`, both seen to fail before the fix. On real processes with the default heaps, a restarted sequencer and two replacement replicas each loaded a snapshot of about 15.75M orders (406 MiB); no process made a second download.
