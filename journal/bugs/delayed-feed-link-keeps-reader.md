# A reader kept a feed link whose delay grew

- **Found by:** an independent model tester of the feed.
- **Symptom:** Behind a delay that grew to 3 s, a `DepthBook` was never current, and had not changed replica after 30 s, in 3 of 3 runs.
- **Cause:** Only silence or a backlog made `FeedClient` change. A delayed link shows neither, because its FINALITY messages are as old as its records.
- **Fix:** `LinkDelayMonitor` uses the STATUS probes that already date the messages. A probe is late if, after half a timeout, a poll is empty and the steps that were final at its start are delivered. So neither a slow reader
  nor a replay counts. After one late probe, a handshake with another replica starts with the next probe. The subscription moves if that probe is late too, and the handshake ends first.
- **Rejected:** Leaving at once. If all links are delayed by over 0.5 s, no handshake ends within the timeout, so the reader would lose late service for none.
- **Cost:** One handshake and 132 KiB of buffers after a late probe. Each poll has two more comparisons, and a second read while a probe is overdue. A program that polls fewer than three times a second cannot complete that handshake in time, and keeps its link.
- **Test:** `DelayedLinkTest`. Both cases of `leavesADelayedLinkForTheFirstFasterOne` failed before the fix; the others show when a link is kept.
- **Reproduction:** Behind a delay that grew to 3 s, a `DepthBook` was current in none of 602 polls. With the fix it changed its replica, and was current in 598 of 651, under load.
