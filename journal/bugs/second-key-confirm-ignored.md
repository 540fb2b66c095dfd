# Replicas ignored a second `key confirm`

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a restore, `key confirm other/public.keys` followed a plain `key confirm`. It listed a key as revoked, which the replicas went on serving until their restart.

**Cause.** `KeyChecker` loaded `public.keys` again only while it was unconfirmed.

**Fix.** A replica checks the file every 200 ms, and parses it after a change. It keeps the highest key step of all copies, so an older one revives nothing. Logging the entries was rejected: a step above
the key step of an older release would revoke the replacement too.

**Cost.** Five `stat` calls a second on the feed's thread.

**Test.** `KeyRevocationTest.laterRecordOfARevocationTakesEffectAndAnOlderCopyDoesNotUndoIt` fails with the old rule put back. `RestoredKeysTest` ends with the same case. The reproduction passes on 696ae86.
