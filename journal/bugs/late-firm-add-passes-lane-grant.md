# A `firm add` that had timed out added its firm after a `lane grant`

*Superseded by [lane grants in the log](../lane-grants-in-the-log.md), which fixes the cause.*

- **Found by:** a model developer, by reading [the fix for concurrent commands](firm-add-passes-lane-grant.md).
- **Symptom:** A proxy delayed the request for firm 5 beyond the command's timeout. Its lane was granted for firms 1 and 3, and then the firm was added.
- **Cause:** The lane's lock ends with the command, but its request stays valid for the whole epoch.
- **Fix:** `firm add` keeps the file `firmN.pending` from before its request until its result, and `lane grant` refuses unless it names each such firm.
  The grant reads the firms at a new step of its own, because the replicas can learn of a step's finality later than a command.
- **Cost:** Each grant logs a step that changes nothing. To abandon an interrupted `firm add`, the operator ends the epoch with `handover` and deletes the file.
- **Test:** `GrantedFirmsTest.firmAddWithoutAResultBlocksAGrantThatOmitsItsFirm`, which fails without the check. No test forces the replicas' delay. The symptom is gone on real processes.
