# A lagging standby resigned in favor of the leader that had been killed

- **Found by:** an independent model tester of the core.
- **Symptom:** The only standby won four elections, and resigned from the first three.
- **Cause:** A winner that must rebuild its book resigns if another sequencer can serve. The killed leader's last report showed it as active for two more election timeouts.
- **Fix:** A candidate ignores that report if the leader is known to have failed, or fewer than three replicas are bound to it. A newer report counts again.
  A killed standby equals a slow one, so its report still counts for two election timeouts.
- **Test:** `StaleMessageTest.aLaggingStandbyDoesNotResignForTheLeaderThatWasKilled`, seen to fail before the fix. Not shown on real processes.
