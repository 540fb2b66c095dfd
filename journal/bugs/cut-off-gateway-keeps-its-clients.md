# A cut-off gateway kept its clients, and their orders were canceled

- **Found by:** an independent model tester.
- **Symptom:** A client reached both gateways, but its own one reached no sequencer. It moved after 45 finality bounds, and found its order canceled.
- **Cause:** The gateway took a silent sequencer for the leader until the link timeout. Heartbeats at the other gateway named no timeout.
- **Fix:** A Heartbeat names the timeout, and counts at any gateway. A gateway ends its sessions after two election timeouts without a message of their sequencer.
- **Cost:** A sequencer without a standby that is paused for 100 ms now causes a rebind of each session. Before, that took 500 ms.
- **Test:** `BinarySimulationTest.onlyAPollingClientKeepsItsRegistrationAlive` and `NetworkRegistrationTest.gatewayThatIsCutOffEndsItsSessionsLongBeforeTheLinkTimeout`, which fail without the fix.
