# An ended session's order could be applied after its registration had timed out

- **Found by:** reading.
- **Symptom:** With a finality bound above 300 ms, an order that got BUSY was still offered 3 s after the end of its session with 7001=Y. It could trade after the venue's cancel.
- **Cause:** An order is repeated for ten finality bounds, up to 5 s, but the session's end releases the registration at once.
- **Fix:** Such orders expire 1.5 s after the session's end, and get `busy`.
- **Test:** `RequestSchedulerTest.theOrdersOfAnEndedSessionExpireBeforeItsRegistration`. It fails without that limit.
- **Reproduction:** There is none on real processes.
