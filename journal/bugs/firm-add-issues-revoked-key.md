# `firm add` gave out a key that was revoked, or that another holder had

- **Found by:** the model that rewrote the key commands, by reading.
- **Symptom:** After a restore had lost a firm, `firm add` wrote the same first key again, although the lost history may have revoked it or given it to another company. For an existing firm, it named
  a revoked key file as the firm's key.
- **Cause:** A firm's first key depends only on its number. The command wrote a key only if no file existed.
- **Fix:** In a restored venue, a new firm without a key file gets a key step from the clock. That is recorded in `public.keys` first, so a repeat completes it. The command logs any revocation that
  only its key directory knows, and always leaves the current key.
- **Cost:** One more step for such a firm.
- **Test:** `RestoredKeysTest.firmThatIsAddedAgainGetsNoKeyOfTheLostHistory` and `KeyCommandsTest.addedFirmGetsAKeyThatCanBeReplacedAndRevoked`, on real processes. Both failed before the fix.
