# A handover to a lagging standby stops the venue (open)

- **Found by:** an independent model tester.
- **Symptom:** After an open, a planned handover stops the venue for 2-6 s.
- **Cause, from reading:** The leader resigns without checking that a standby is ready, and the winner's heartbeats prevent another election while it replays.
- **Option, not yet tried:** Resign only for a ready standby.
- **Test:** `LaggingStandbyHandoverTest.handoverToALaggingStandbyStopsTheVenueForAtMostTheSettleTime` is expected to fail.
