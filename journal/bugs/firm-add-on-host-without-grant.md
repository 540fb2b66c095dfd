# `firm add` on a host without the lane's grant gave the user a firm that it did not own

*Superseded by [lane grants in the log](../lane-grants-in-the-log.md), which fixes the cause.*

- **Found by:** a model developer, by reading [the fix for concurrent commands](firm-add-passes-lane-grant.md).
- **Symptom:** Lane 0 was granted for firms 0 and 4 on one host, and `firm add --firm 8` on another exited with 0. The lane's key then read that firm's orders.
- **Cause:** A grant is a file of its host, and the command took the lack of that file for the lack of a grant.
- **Fix:** Unless a local grant names the firm or a gateway has its lane, the command refuses until each other sequencer host has run it. It prints the next host's command, with `--checked-hosts`.
  Each refusal leaves `firmN.pending`, so that host grants the lane to nobody else meanwhile. The firm never exists beside such a grant, so its orders, events and feed need no check.
  The command also refuses if the local lane file is open to another user, which covers a copy of the key directory that lacks the grant.
- **Cost:** On several sequencer hosts, such a firm takes one command on each. The option is not verified, so that a lost host blocks nothing.
- **Rejected, by reasoning:** The lane's key step cannot record a grant: a first grant does not change it, one host's `lane revoke` does, and a restore loses it.
  The granting host cannot enforce the firms alone, because the replicas serve the lane's key while that host is down. Grants in the book need new log, snapshot and feed formats.
- **Unchanged:** `lane grant` and a gateway see only their own host's grants, so a lane changes its owner only after `lane revoke` on every host.
- **Test:** `RemoteGrantsTest`, which fails without the check, and `GrantedFirmsTest.firmAddRefusesALaneThatIsGrantedOnlyOnAnotherHost`, which was expected to fail.
  The symptom is gone on real processes in two network namespaces.
