# A standby on a link of low bandwidth fetched the same blocks again and again

- **Found by:** an independent model tester of the replication, in 5 of 5 runs.
- **Symptom:** With 10 Mbit/s and an election timeout of 50 ms, a restarted standby stayed `lagging`, and served no order in the 20 s after a failover.
- **Cause:** Only a complete frame counted as a sign of life. A response of 256 KiB took over two timeouts, so the standby abandoned it and asked the next replica.
- **Fix:** Each part of a frame counts, and the standby does not expect a source's status while a frame is arriving. The fetch's own timeout, which doubles, still applies.
- **Correction:** An independent model tester of the fix found that a standby then stayed on the only slow replica, and fell 600,000 steps behind. It now asks the next replica after each slow response.
  `aFollowerAsksTheNextReplicaAfterASlowResponse` failed before that.
- **Cost:** One comparison for each replica in a duty cycle of the replication thread.
- **Test:** `ReplicaSessionTest.aFrameThatArrivesSlowlyIsNoSilenceUntilItStops`, which failed before the fix. The tester's script passes at 5 and at 10 Mbit/s.
