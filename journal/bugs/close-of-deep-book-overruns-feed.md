# The close of a deep book overran every ring of the feed

- **Found by:** an independent model tester, with 16M day orders.
- **Symptom:** 31 s after the close, the lane clients had 12.7M of its 15.9M events, and no later result had its `onFinal`. Memory rose by 8 GB.
- **Cause:** The close laps each lane's ring, so all clients read it from the feed at once. There, four things went wrong:
  1. The applier published a block's records only at its end, when it had overwritten most of them. Without a subscriber it wrote none.
  2. A replay ran at the pace of its fastest subscriber. A close goes by firm, so that is one with nothing to read, and the one whose events were passing was lapped.
  3. A subscription could attach to a ring only at the start of a step. So each lapped one needed another replay from the snapshot, whose time slice could end before it had reached the position.
  4. A feed whose firms came late got no message for seconds, which a gateway took for a stalled replica.
- **Fix:** The applier always records a close, and publishes each part of a long step. Inside such a step, a replay waits up to one time slice for each subscriber, a position can move between rings, and an empty message shows progress.
  A slice starts when the replay has reached a subscriber's position. A gateway does not leave a replica that is passing a long step.
- **Cost:** One comparison for each step of a block whose records would be deferred. A subscriber that does not read delays others that share its replay of a long step by 2 s or more.
- **Result:** In a run on a loaded host, 48 lanes needed no replay for the close, and had its events after 36 s. A second run with 15.5M orders took 40 s, and FIX orders waited 37 s.
  A sleeping cluster on four CPUs, with 4M orders and 24 lanes, lacked 14% of the events after 68 s before the fix. With it, all had arrived after 14 s; one run beside other tests took about 35 s. The host's load differed between all these runs.
  On that cluster, a `prune` took 37 s, and delayed FIX orders by at most 0.2 s.
- **What remains:** The sequencer applies the step before a replica can, so the events of a lapped lane take both durations. The first was about 8 s, in which the venue answered BUSY. The second was 25-30 s, with five replicas on five CPUs. `LongStepTest` is expected to fail.
- **Test:** `LongCloseTest`, and `FeedRecordRingTest.findsARetainedRecordOfAStepWhoseStartIsOverwritten`.
