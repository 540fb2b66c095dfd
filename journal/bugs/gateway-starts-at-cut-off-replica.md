# A gateway took a cut-off replica's final step for the venue's

- **Found by:** an independent model tester of the clients.
- **Symptom:** A new gateway on another host reported a fill from before its first Logon again, without PossResend, in 2 of 2 runs. By reading, a restart's catch-up could end early too.
- **Cause:** Without a sequencer on its host, a lane took the position of its feed's replica after 1 s. The feed leaves a replica without a sequencer only just after that.
- **Fix:** The lane asks all replicas, and takes the highest final step of at least three synced ones. A first Logon also starts no earlier than the final step that its query of the firms has confirmed,
  because a stopped local sequencer's position counts as current for 100 finality bounds.
- **Cost:** Five handshakes for each such lane, and 1 s more if a replica is silent. With neither a local sequencer nor three replicas, a restarted gateway accepts no Logon.
- **Refuted by reading:** The lane's epoch history cannot go back after a change of replica. `SubscriptionDecoder` delivers no FINALITY with fewer epochs than it knows.
- **Test:** `LaneAvailabilityTest.aNewStoreRepeatsAReportThatACutOffReplicaLacksWithPossResend`, which failed before the fix, and `LeaderLocationTest.onlyAQuorumTellsTheFinalStep`.
- **Reproduction:** The script passes with the fix.
