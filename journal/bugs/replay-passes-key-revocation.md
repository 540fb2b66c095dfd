# A replay could send records after the step that revoked the key

- **Found by:** a model developer, from a lead that came from reading the code.
- **Symptom:** Not seen on processes.
- **Cause:** The key is checked against the applier, which a replay can overtake, and only before the ring is read.
- **Fix:** A participant's replay stops at the applied step, and the key is checked again before each message.
- **Test:** `KeyRevocationTest.replayThatIsAheadOfTheApplierSendsNothingAfterARevocation`.
  Seen to fail without the fix.
- **Reproduction:** There is no script.
