# Two short gateway stalls canceled a connected session's orders

- **Found by:** an independent model tester of the core.
- **Symptom:** While its feed was behind, a gateway was paused twice for 1.3 s, 1 s apart. The venue canceled the orders of a session with 7001=Y 3.07 s after the first pause began.
- **Cause:** While a renewal waited for the feed, heartbeats resumed only in a poll within the last 0.5 s of the timeout. The second stall covered that interval.
- **Fix:** They resume in the first poll of the wait, unless the timeout has passed. They [change no registration](short-stall-changes-registration.md).
- **Cost:** They keep another program's registration of the firm from timing out during the whole wait, not only after 2.5 s.
- **Test:** `FeedFenceTest.aWaitForTheFenceEndsBeforeARegistrationTimesOut`, which fails without the fix. Its row for 2.4 s had required that no heartbeat is due.
- **Reproduction:** With the fix, the order stayed on real processes, and was canceled when the session ended.
