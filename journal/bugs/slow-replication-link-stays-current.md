# A reader is current on a replica whose replication link is slow (open)

- **Finder:** an independent model tester of the feed.
- **Effect:** A `DepthBook` was 12.6 s behind with `isCurrent()` true, in 4 of 4 runs.
- **Cause, by reading:** `LagMonitor` reads the final position from the same delayed stream.
- **State:** No fix was attempted yet. It has no test here yet.
