# After a return to 0.6.0, a key rotation broke the keys that 0.7.0 had issued

- **Found by:** a model tester of the storage and upgrades, in 2 of 2 runs.
- **Symptom:** Release 0.7.0 rotated a replica's key and replaced a firm's key. After a return to 0.6.0 and a rotation of the operator's key, every replica refused the firm.
- **Cause:** A key step was above every version of its round. Release 0.6.0 gives a new key the list's version plus 1, so that key covered the firm's key step.
- **Fix:** A key's version is the start of its round, the key steps follow it, and the versions of lists lie above them. Two rounds for each command were rejected, because a change would then supersede a concurrent command's confirmed round.
- **Cost:** None. `key replace` of 0.6.0 still selects the secrets from before a rotation by 0.7.0; see the [limits](../member-list-rounds.md#limits).
- **Test:** `MemberListTest.listVersionExceedsEveryKeyStepOfItsRound`, which failed before the fix.
