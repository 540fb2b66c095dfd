# Replicas reported a second sequencer process that did not exist

- **Found by:** an independent model tester, as a lead.
- **Symptom:** After partitions, replicas logged "two processes use the key of sequencerN".
- **Cause:** One report on a second connection with the leader's key sufficed, such as a late one on an abandoned connection.
- **Fix:** The overlap must last ten election timeouts on one connection.
- **Cost:** A real second process is reported that much later.
- **Test:** `ProgressTest.aLateReportOnAnAbandonedConnectionIsNoSecondProcess`, seen to fail before the fix. The case was not run on real processes.
