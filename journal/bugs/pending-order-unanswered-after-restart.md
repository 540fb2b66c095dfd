# While another host led, an order that was pending at a restart got no answer

- **Found by:** an independent model tester of the open leads.
- **Symptom:** Its status stayed Pending New.
- **Cause:** Only the lane client's probe, which needs a local leader, proved that the order was not applied.
- **Fix:** `LeaderLocation` asks the replicas. If the highest promise of a synced majority belongs to another host, every request of this host is
  decided once the feed has that epoch and their flushed steps. Open provisional notices end then too.
- **Test:** `GatewayRestartTest.answersAndReportsWithoutASequencerOnItsHost`. It fails with the fix taken out.
- **Reproduction:** It passes.
