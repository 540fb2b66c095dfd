# Two distant clients of one firm voided each other's challenges

- **Found by:** an independent model tester.
- **Symptom:** After the loss of a gateway, neither the active nor the waiting client was bound for 10 s to over 60 s.
- **Cause:** A firm had one challenge, and each outdated answer got a new one. Clients with equal round trips then alternated.
- **Fix:** Each client id has its own challenge, and an accepted bind voids all of them. `model/bind.pml` passes with that rule.
- **Cost:** Up to 16 challenges for each firm.
- **Test:** `NetworkRegistrationTest.challengeOfOneClientEndsOnlyWithTheBindOfAnother`.
