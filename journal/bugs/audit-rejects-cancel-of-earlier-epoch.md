# The audit rejected a cancel that an earlier epoch had decided

- **Found by:** `bin/audit --c-client`, seed 2, with faults of sequencers and clients only.
- **Symptom:** A client was closed, both sequencers were killed, and the client polled again for 5 s before a new epoch canceled its orders. The audit called that cancel early.
- **Cause:** The checker assumed that a decision ends with its epoch. It now stays in the lane's session record until it is final.
- **Fix:** For a local lane, a silence counts again in a later epoch of the same host. It must still be within 1 s of served time, and follow the registration.
- **Test:** `DoctoredDisconnectTest.acceptsACancelThatAnEarlierSequencerOfTheHostHasDecided`. `rejectsACancelOfAFirmThatMovedDuringAFailover` now gives its two epochs the two hosts that it describes.
