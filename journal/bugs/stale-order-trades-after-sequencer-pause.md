# A FIX order traded 15 s after it was sent

- **Found by:** an independent model tester.
- **Symptom:** The sequencers' host was paused for 15 s, just before an order arrived. The order was then accepted, and traded.
- **Cause:** Only the gateway knew the order's deadline. The sequencer started the slack when it read the request, after any time in the link.
- **Fix:** Each `Status` has the sequencer's clock, and the gateway sends an order's deadline on that clock. A `Status` that arrives late makes the deadline earlier, never later.
- **Rejected:** To end the sessions after a pause of the ingress thread, which covers neither a partition nor a paused gateway. And to send the deadline of ten finality bounds, which a slow network would always exceed.
- **Cost:** Each FIX order is a message of its own, with 24 more bytes. A pause that also stops the sequencer's monotonic clock is not detected.
- **Test:** `TakeoverTest.anOrderThatWaitsInTheLinkIsAppliedOnlyUntilItIsStale` and `NetworkScenarioTest.requestThatWaitsForAPausedSequencerIsAppliedOnlyUntilItsDeadline`, which fail without the fix.
