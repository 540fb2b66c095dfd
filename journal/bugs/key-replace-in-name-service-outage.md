# `key replace --lane` in an outage of the name service silently closed the key to its user

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** The command exited with 0. After the outage the lane's user could not read the new key, until the next `lane grant` or start.
- **Cause:** The command skipped the access control list if the user's name was unknown, as it does for another id.
- **Fix:** It cannot tell an outage from a deleted user, whose id another may have. So it opens nothing, and fails with the cause and the remedy.
  Refusing before the revocation was rejected, because an exposed key would stay valid during the outage.
- **Cost:** The operator repeats `lane grant` after the outage.
- **Test:** `RestoredKeysTest.keyReplaceFailsIfTheNameOfTheGrantsUserIsUnknown` failed before the fix.
