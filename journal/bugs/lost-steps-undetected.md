# The gateway did not notice the loss of a step that it had reported

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a restore that lacked the step of a Canceled report, the gateway served, and the order traded.
- **Cause:** The history was checked only below the stored resume step, and results were reported ahead of that.
- **Fix:** The gateway checks its own feed with `HistoryVerifier`, up to the last step of which any firm had a report, before it passes on any step.
- **Test:** `HistoryVerifierTest.detectsTheLossOfAUsedStepAboveTheResumeStep`. It covers the new class. `GatewayRestartTest.exitsIfTheVenueHasLostAReportedStepAboveTheResumePoint` fails if the gateway verifies only up to its resume step.
- **Reproduction:** It passes.
