# After a stall of the gateway, an ended session's order followed the venue's cancel

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** A firm with 7001=Y sent an order and disconnected while the gateway's disk stalled for 4.2 s. The venue canceled and ended the registration, and 0.6 s later the order traded.
- **Cause:** The lane client blocks orders after its timeout only for a firm that it names, and the session's end releases the firm. The [limit of 1.5 s](ended-session-order-outlives-registration.md) counted from after the stall.
- **Fix:** The ended session's orders get `busy` at once if the lane has just not been polled for 1 s, its registration is pending, or the feed shows that it has ended.
- **Test:** `HungDiskTest.anEndedSessionsOrderDoesNotFollowTheVenuesCancel`, which fails without the fix, and `RegistrationTrackerTest.aStallIsRecentUntilASecondOfPollsFollowsIt`.
- **Reproduction:** It passes.
