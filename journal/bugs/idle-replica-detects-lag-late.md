# With a long election timeout, a reader of a stalled replica stayed current for seconds

- **Finder:** an independent model tester of the core.
- **Effect:** On a quiet venue with `election_timeout_ms = 60000`, `isCurrent()` was true without a final step for up to 5.6 s, while the replica's flush blocked.
- **Cause:** The replica checked its lag only after a poll of the network, which waited for a tenth of the election timeout.
- **Fix:** A poll waits at most 100 ms. **Cost:** ten wake-ups a second with an election timeout above 1 s.
- **Test:** `VoterAgentTest`, which failed before the fix.
