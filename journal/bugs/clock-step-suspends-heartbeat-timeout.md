# A backward step of the gateway's clock suspended the heartbeats

- **Found by:** an independent model tester of the open leads.
- **Symptom:** A silent firm with cancel on disconnect kept its orders for 62 s instead of 2.4 s.
- **Cause:** QuickFIX/J measures its timeouts on the UTC clock.
- **Fix:** `HeartbeatTimer` measures them on the monotonic clock, and QuickFIX/J has no heartbeat interval.
- **Test:** `SessionTimingTest.heartbeatsFollowTheMonotonicClock`. It fails with the fix taken out.
- **Reproduction:** It passes.
