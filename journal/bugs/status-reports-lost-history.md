# `status` printed the halt and the final step of a lost history

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** With one conflicting replica, an open venue was halted, and the healthy standby was `lagging`.
- **Cause:** Both came from the most advanced replica, whatever its state.
- **Fix:** Conflicting replicas do not count, and the others only if none is synced.
- **Test:** `StatusEvaluatorTest.replicaOfALostHistoryGivesNeitherTheHaltNorTheFinalStep`. It fails with the fix taken out.
- **Reproduction:** The script passes on 5c9051b.
