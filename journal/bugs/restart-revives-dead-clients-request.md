# A restarted sequencer enforced a dead client's request

- **Found by:** an independent model tester.
- **Symptom:** A client with a timeout of 40 s was killed, and a C client then traded as its firm. After a rolling restart, all its orders were BUSY for 39 s.
- **Cause:** The dead client's request stays in the session record, and each new sequencer counted the age of its heartbeat from 0.
- **Fix:** A sequencer writes the expired heartbeat into the record. A request does not count while the heartbeat has that value.
- **Rejected:** To take every request for expired until its heartbeat changes. An order of a briefly stalled client could then pass without a registration.
- **Cost:** One more load for each named firm in a scan.
- **Test:** `DisconnectMonitorTest.requestThatHasExpiredBlocksNoOrderAfterARestart`, which fails without the fix.
