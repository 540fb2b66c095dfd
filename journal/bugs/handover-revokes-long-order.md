# A handover revoked a long order

**Found by** an independent model tester of unproven suspicions, on 4f839d1.

**How it showed.** SIGTERM during a mass cancel of 4,000,000 orders revoked that step, although all five replicas voted.

**Cause.** The proposer's ten election timeouts, and the process's twenty, were counted from the request, and the step used them up.

**Fix.** The proposer counts from the sealing of the last step. The process counts from the long order's last progress, so a stuck one still ends.

**Cost.** A stop takes as long as the running order.

**Test.** `LongOrderHandoverTest`, which failed before the fix. It covers the proposer; only the reproduction covers the process's timeout, and it passed on fde5e35.
