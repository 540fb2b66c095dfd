# A stopped host's old decision canceled a connected client's orders

- **Found by:** `DisconnectScenarioTest.cancelThatAnotherHostHasLoggedIsNotRepeatedAfterTheReturnOfTheLead`, after other changes had shifted its timing.
- **Symptom:** A sequencer decided a cancel on disconnect, and was killed before it was final. The client moved to another host during the election, and traded there. When the lead returned, the first host canceled all its orders.
- **Cause:** A later registration ends such a decision. But a sequencer logged a returning client's registration again only if it was active when the client returned. The test had probably passed because a last poll report reached the restarted sequencer.
- **Fix:** A standby remembers the return, and logs the registration when it leads, unless it has seen another one become final.
- **Cost:** A takeover can log one more step for a firm.
- **Test:** The one above.

## After a start of the confirming sequencer

- **Found by:** `model/cancel.pml`, and at the same time by an independent model tester on real processes.
- **Symptom:** The same, if the second host's sequencer started after the client had moved there.
- **Cause:** The sequencer inferred the return from the silence that it had measured, and a new process has measured none. A revoked registration was not repeated either.
- **Fix:** A sequencer confirms a request only after it has logged the registration of each named firm in its own epoch. That step is later than each decision of another host, whatever the sequencer has seen.
- **Cost:** A lane's first request in an epoch logs one step for each firm that it names. A client that keeps running through a failover makes no request.
- **The model's assumption:** A report is faster than an election. Without that, a standby that has counted a whole timeout can lead and cancel just after a paused leader has confirmed the resumed client. That client has stalled under this registration, so rule 2 allows the cancel.
- **Test:** `DisconnectScenarioTest.decisionOfAStoppedHostDoesNotApplyToASessionThatARestartedSequencerHasConfirmed`, which failed before the fix, and the planted variant `CONFIRMS_EARLIER_EPOCH`.
