# `firm add` on a host without the lane's grant gives the user a firm that it does not own

- **Found by:** a model developer, by reading [the fix for concurrent commands](firm-add-passes-lane-grant.md).
- **Symptom:** Lane 0 is granted for firm 0 on one host, and `firm add --firm 2` on another exits with 0. By reading, the same grant on that host then refuses, and names the firm.
- **Cause:** A grant is a file of its host, and the replicated state has no record of it.
- **Fix:** None; no attempt was built. The book must hold the firms of each grant and reject the step, which needs a new control, and new snapshot and feed formats.
  The lane's key step cannot be that record: a first grant does not change it, and `key replace` does.
- **Test:** `GrantedFirmsTest.firmAddRefusesALaneThatIsGrantedOnlyOnAnotherHost`, which is expected to fail.
