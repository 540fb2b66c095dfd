# A gateway that started while another host led exited when the lead returned

- **Found by:** an independent model tester of the clients, on real processes, in 2 of 2 runs.
- **Symptom:** The gateway had reported all steps, and the operator had deleted the oldest archived files. After a handover to its host, it exited because a step was in no archive.
- **Cause:** A lane's client is opened at the start, but is not polled until this host leads or a firm sends a request. It then replayed from the resume point of the start.
- **Fix:** Before its first poll, the client is opened again at the lane's position, if that has changed.
- **Test:** `GatewayRestartTest.aReturnOfTheLeadNeedsNoStepThatWasAlreadyReported`, which failed before the fix.
