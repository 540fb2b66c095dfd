# An obsolete session cancel overtakes the gateway's feed

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** The gateway's disk stalled, a session with 7001=Y ended, and the replica of the lane's feed was killed. The venue canceled, a registered lane client entered an order on another host,
  and the lead returned. After the stall, the gateway's `mass_cancel` removed that order. If the client's ids were based on the time, the cancel was rejected as `duplicate_id`.
- **Cause:** `LaneLink.offerRequest` relies on `isCancelObsolete` while the feed is behind the lane client. `isRecovered` stays true across a stall and another host's epoch.
- **Fix:** The gateway changes a registration, or offers a session's cancel, only after its feed has passed on the `FeedFence`: the lane's final step when the current epoch became known.
  In another host's epoch the fence trails the final step by 0.5 to 1 s. A sequencer admits requests before its epoch is final, so the cancel also needs a local epoch that a
  sequencer has confirmed, which the new `LaneClient.getCurrentEpoch` tells. While another host leads, a cancel with id 0 counts towards the return of the lead in its place.
- **Cost:** After a failover, a session's cancel and a Logon that changes 7001 wait for the feed. Without a feed, the venue cancels after 3 s, and the Logon is refused after 5 s.
- **Test:** `GatewayRestartTest.aSessionsCancelWaitsForTheFeedAfterAStall`, which failed before the fix, and `FeedFenceTest`.
- **Reproduction:** Rebuilt on real processes, with cut feed links in place of a killed replica. It fails on 0a17f885, also without the disk stall, and both pass with the fix.
