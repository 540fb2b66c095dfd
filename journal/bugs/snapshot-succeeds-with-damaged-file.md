# `snapshot` on an idle venue reported a damaged snapshot as its result

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** It exited with 0 and wrote nothing, and `prune` counted that snapshot towards its three.
- **Cause:** No new snapshot is taken at the position of the newest one, which nothing read again.
- **Fix:** The request first verifies that snapshot. A damaged one no longer counts, and is written again.
- **Test:** `ApplierTest.requestOnAnIdleVenueReplacesADamagedSnapshot`. It fails with the fix taken out.
- **Reproduction:** The script passes on 5c9051b.
