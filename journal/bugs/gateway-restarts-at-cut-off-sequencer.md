# A restarted gateway took a cut-off sequencer's final step for the venue's

- **Found by:** a model, by reading, and then on real processes.
- **Symptom:** A partition separated the gateway's sequencer and its feed's replica from the others, and an order filled on the other host. After a restart, the gateway confirmed a Logon
  and reported the order as open. The fill followed without PossResend, although nothing proved `store` to be the latest copy.
- **Cause:** A sequencer's position counts as current for 100 finality bounds. The cut-off replica showed no later epoch, so the lane ended its catch-up at that position.
- **Fix:** If any sequencer is on another host, a lane that the gateway has held takes the end of its catch-up only from a quorum of replicas. It asks them at once, instead of after 1 s.
- **Cost:** In such a cluster, a restart on the leading host also needs three synced replicas' feed ports and five handshakes for each lane, and takes 1 s more if a replica is silent.
- **Test:** `LaneAvailabilityTest.aRestartReadsTheStepsThatItsSequencerAndItsReplicaLack`, which failed before the fix.
