# A standby without a gateway raised no alert

- **Found by:** an independent model tester, and again by the first run of `StatusAgreementTest`.
- **Symptom:** The only standby reached no gateway, so the loss of the leader would have stopped every network firm. `status` said DEGRADED, but no rule fired without `operator.key` on the exporter's host.
- **Cause:** The rule checked only the active sequencer.
- **Fix:** The alert `NovaraStandbyWithoutGateway`.
- **Cost:** None.
- **Test:** `StatusAgreementTest`, which failed before the fix, and a case of `alert-cases.yml`.
