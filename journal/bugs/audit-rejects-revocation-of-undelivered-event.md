# The audit rejected the revocation of an event that was never delivered

- **Found by:** `bin/audit --restore --fix --remote`, seed 9: 106 violations of P6.
- **Symptom:** A recorder ended inside a poll, after the first of 107 `onEvent` calls. A restore then lost their steps. The resumed client called `onEventRevoked` for all 107.
- **Cause:** The state file has the events that a poll received, and not how many of them an interrupted poll delivered. Revoking all of them is the safe choice, and the client guide says to revert only what one's own data includes. The checker required an original for each.
- **Fix:** The checker accepts such a revocation only after an interrupted poll, before the replay, and once for each sequence number. The log must lack its epoch and step. The guide now names the case.
- **Test:** `DoctoredReplayTest.acceptsTheRevocationOfAnUndeliveredEventOnlyFromAnInterruptedPoll`, `rejectsTheRevocationOfAnUndeliveredEventThatTheLogHas`
