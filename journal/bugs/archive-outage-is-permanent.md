# An archive outage was reported as permanent

- **Found by:** an independent model tester.
- **Symptom:** A remote client threw as for a deleted archive.
- **Cause:** `Backfill` did not read `FeedException.isOutage`.
- **Fix:** An outage ends the bind with `NO_REPLICA`, so the client tries again.
- **Cost:** The client repeats its bind for as long as the outage lasts.
- **Test:** `ReplayFaultTest.clientWaitsForAnUnavailableArchive`. It fails without the fix.
