# The lead did not follow C clients

- **Found by:** An independent model tester.
- **Symptom:** After a failover to another host, the only client got BUSY for 40 s.
- **Cause:** A lane counted as a sender only while its heartbeat changed, and the C library writes none.
- **Fix:** A local lane whose tail moves without a heartbeat is a sender for four settle times. A heartbeat in the library was rejected, because it would keep an earlier client's cancel on disconnect alive.
- **Cost:** A C program counts as a sender for up to 8 s after its exit.
- **Test:** `ClientMonitorTest.aRequestWithoutAHeartbeatMakesASenderForFourSettleTimes`.
