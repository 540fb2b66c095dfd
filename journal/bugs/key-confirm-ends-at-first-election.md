# `key confirm` succeeded, and the next election ended it

- **Found by:** `bin/audit --restore --fix --remote`, seed 9, which confirmed the keys as soon as the restored cluster served.
- **Symptom:** The command printed `Confirmed`. A handover followed before any step, and the replicas refused the keys of all firms and lanes until the command was repeated.
- **Cause:** Since [a second restore inherited a confirmation](second-restore-inherits-key-confirm.md), it names the epoch of the incarnation's first step. Without a step, that epoch is not decided.
- **Wrong guess:** That the audit was at fault, because the runbook puts `halt` first. But `restore` itself prints "Run `novara key confirm` once the cluster serves", and the failure can come minutes after the success.
- **Fix:** The command first makes a `no_op` step final. The audit is unchanged.
- **Rejected:** Refusing to confirm without a step would only tell the operator to log one. Waiting for a step would hang, because clients with a feed send nothing until their keys work.
- **Test:** `RestoredKeysTest.confirmationBeforeAnyOtherStepSurvivesAnElection` fails without the fix.
