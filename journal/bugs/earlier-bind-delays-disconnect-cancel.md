# An earlier client's timeout delayed a cancel on disconnect

- **Found by:** an independent model tester.
- **Symptom:** A client with a timeout of 600 s closed. The next one had 2 s, and its order rested for a minute after its end.
- **Cause:** The first gateway reported the firm as live for a tenth of the first timeout, and a report named no registration.
- **Fix:** A [report names its timeout](../poll-reports-of-gateways.md).
- **Cost:** See that note.
- **Test:** `NetworkRegistrationTest.cancelIsNeitherEarlyNorLateAfterAProgramWithAnotherTimeout`, which fails without the check of the timeout.
