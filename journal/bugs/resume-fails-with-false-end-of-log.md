# A valid resume failed with "the venue's log ended"

- **Found by:** An independent model tester.
- **Symptom:** During a replay, another program sent a request on the same lane of another host. `poll` threw.
- **Cause:** The probe's step was compared with the replay's cursor, which that request had moved past the probe.
- **Fix:** It is compared with the step at which the replay began.
- **Cost:** None.
- **Test:** `ResumeCallbackTest.requestOfAnotherProgramAfterTheProbeDoesNotFailTheResume`.
