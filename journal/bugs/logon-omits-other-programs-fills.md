# The next Logon did not report the fills of another program's orders

- **Found by:** a model that compared the manual with that of release 0.5.0.
- **Symptom:** A binary client traded between two FIX sessions of its firm. The second session got no report of those fills, nor of earlier fills of foreign orders that were still queued.
- **Cause:** The first request of another program stopped the queueing of its orders' steps, because a binary client can cause millions of them a second.
- **Fix:** The queue takes them for 10,000 steps and events. The cache records where the omission starts, so the steps before it are reported too.
- **First limit:** It counted only steps. An independent model tester sent 200 orders with 2,000 fills each, and the Logon waited for 22 s to over 60 s (`TakeoverTest.theFillsOfOneOrderOfABinaryClientCountTowardsTheLimit`).
- **Rejected:** No limit would fill every gateway's disk, and stall the other sessions of its thread. A replay at the Logon can need an archive, and would delay the reply by the whole history of that program.
- **Cost:** Each gateway stores up to 10,000 further steps for such a firm, and its Logon waits for their reports.
- **Still open:** The fills after the limit are only in a drop copy.
- **Test:** `TakeoverTest.theNextLogonReportsTheFillsOfAnotherProgramsOrders`, which was an expected failure. The one for the limit still is.
- **Second attempt:** A build without the limit ran on real processes, with 1M fills of one binary order between two FIX sessions. The fills took 15 s. The firm then had no session for 70 s, against 1.5 s with the limit, and so could not cancel through FIX. A gateway creates a firm's reports several times more slowly than that one client caused fills, so the wait grows for as long as the binary client trades. Reports are in step order, so an earlier reply to the Logon would only move the wait to the answer of its first request. The limit stays.
