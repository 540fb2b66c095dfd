# A new session was told of a halt that had ended

- **Found by:** an independent model tester.
- **Symptom:** A firm with unread reports disconnected during a halt. Its next session got TradSesStatus 1 while the venue was open, and no later status.
- **Cause:** A status waited in the queue of reports, which outlives the session, but the resume between the sessions was not queued.
- **Fix:** The unsent statuses end with their session.
- **Cost:** None.
- **Test:** `SessionTimingTest.aQueuedVenueStatusEndsWithItsSession`. It failed before the fix.
