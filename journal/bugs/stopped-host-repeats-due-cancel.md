# A stopped host's old decision canceled a connected client's orders

- **Found by:** `DisconnectScenarioTest.cancelThatAnotherHostHasLoggedIsNotRepeatedAfterTheReturnOfTheLead`, after other changes had shifted its timing.
- **Symptom:** A sequencer decided a cancel on disconnect, and was killed before it was final. The client moved to another host during the election, and traded there. When the lead returned, the first host canceled all its orders.
- **Cause:** A later registration ends such a decision. But a sequencer logged a returning client's registration again only if it was active when the client returned. The test had probably passed because a last poll report reached the restarted sequencer.
- **Fix:** A standby remembers the return, and logs the registration when it leads, unless it has seen another one become final.
- **Cost:** A takeover can log one more step for a firm.
- **Test:** The one above.
