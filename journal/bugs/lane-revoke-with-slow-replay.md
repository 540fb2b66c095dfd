# With a slow replay, `lane revoke` after a restore left the old key valid for minutes

- **Found by:** an independent model tester of [the fix for a stopped replica](lane-revoke-waits-for-stopped-replica.md), which caused it.
- **Symptom:** With replays of 8 s, the revocation was logged after 181 s or more.
- **Cause:** A replica that still replayed after 5 s counted as one that lacks the step, and the revocation waited for the whole search.
- **Fix:** The current key is revoked before the search, whose result only a lost history's keys need. A probe asks all following replicas at once, and waits while one replays.
  At `--timeout` the command fails and names them, instead of choosing another step.
- **Cost:** After a restore, `lane revoke` logs one more step, and the lane has no valid key file during the search. A probe starts up to five replays.
- **Test:** `RestoredKeysTest.unfinishedReplayIsNotAMissingStepAndDelaysNoRevocation`, which failed before the fix. On real processes the command now takes 10 s.
