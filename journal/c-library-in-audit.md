# The C library in the audit

The C library had no fault test, and lost fills without an error. It has neither a state file nor a feed, so its record alone cannot be complete after a kill or a failover to another host.

| Option | Result |
|---|---|
| A C program with its own record and checker | It would repeat the checks of a lane, and could check nothing across a kill. |
| A C program that also reads the feed | That would test a second feed client, which no user gets. |
| The recorder calls the library, and the Java client replays after it | Chosen. The replay begins at the step that the library has reached, so an omitted event stays missing, and every check of a lane applies. |

The library cannot register for cancel on disconnect, so it sends nothing for such firms. It has no delay notices, so those are not checked.

## Runs

All had `--c-client`, on four shared CPUs.

| Run | Faults | Final results of the C library | Result |
|---|---:|---:|---|
| Seed 6, two hosts; faults of sequencers, guards and callbacks | 57 | 2,519 | Passed, with one reported loss of events |
| Seed 2; faults of sequencers and clients | 102 | 4,185 | Found [an outdated rule of the audit](bugs/audit-rejects-cancel-of-earlier-epoch.md), and nothing else |
| `--restore --remote`, seed 1 | 43 | 23,835 | Passed |
| `--short` without faults, with a header that holds no event back | 0 | 3,196 | 1,041 violations, as intended |
| Seed 6, with a header that also skips other hosts' steps | | | No verdict: it ran into its timeout at a load average of 250. |

No run has yet reached a resume that repeats the delivery of an interrupted poll, or that ends a rate-limited request. Only `ResumeCallbackTest` covers those in the client.
