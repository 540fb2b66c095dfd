# Open: the 0.3.0 library throws instead of waiting for `key confirm`

- **Found by:** the model developers of release 0.4.0, by reading, and since reproduced on real processes.
- **Symptom:** Between a restore and `key confirm`, its `FeedClient.poll` throws "FeedError has no code 10". A client that starts afterwards gets every step. The 0.4.0 library waits, and names the cause.
- **Cause:** That library takes an unknown error code for a permanent failure.
- **Attempt:** The replicas sent NOT_SYNCED instead, and the 0.3.0 library waited. But the 0.4.0 library then reported "the replica has not caught up", a wrong cause for a wait that only the operator can end.
  Both libraries send the same handshake and feed versions, so a replica cannot give each its own code. The change was not kept.
- **Second attempt:** That library gives up only after five such refusals in a row, so one replica that stays silent is enough. With a paused replica 0, on real processes, it waited. But the 0.4.0 library then named
  "no response within the timeout" in 8% of its polls, and after its first round, which is when a gateway logs the cause. So every answer that keeps the old library waiting hides the cause from the later ones.
- **Remedy:** Run `key confirm` before such programs start, or link them with a later library.
- **Test:** None. The one that was expected to fail loaded no old library, and was deleted.
