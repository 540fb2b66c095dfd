# An obsolete session cancel overtakes the gateway's feed

- **Status:** Open; no attempt yet.
- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** The gateway's disk stalled, a session with 7001=Y ended, and the replica of the lane's feed was killed. The venue canceled, a registered lane client entered an order on another host,
  and the lead returned. After the stall, the gateway's `mass_cancel` removed that order. If the client's ids were based on the time, the cancel was rejected as `duplicate_id`.
- **Cause:** `LaneLink.offerRequest` relies on `isCancelObsolete` while the feed is behind the lane client. `isRecovered` stays true across a stall and another host's epoch.
- **Possible fix:** Offer a session's cancel only after the feed has passed on the first step of the lane client's current epoch.
- **Test:** `GatewayRestartTest.aSessionsCancelWaitsForTheFeedAfterAStall` is expected to fail. It delays the feed with a full backlog, in place of a killed replica.
