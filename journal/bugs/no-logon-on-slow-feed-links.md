# With slow feed links, a restarted gateway accepts no Logon while another host leads

- **Status:** Open; no attempt yet. It is a regression of the [query of a quorum at the start](gateway-starts-at-cut-off-replica.md).
- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 restarts.
- **Symptom:** With a round trip of 0.55 or 0.7 s on the feed links, no Logon was accepted in 30 s. The log said only that the firm's lane was not available.
  Up to 0.48 s passed. The proxy did not delay TCP's handshake, so the limit on a real link should be about 0.33 s.
- **Cause:** `LeaderLocation.QUERY_TIMEOUT` gives the connection, the handshake and the query 1 s together, and each attempt opens new connections.
- **Possible fix:** Double the timeout after each failure, or use `FeedQueries.getFinalStep` with 10 s.
- **Test:** `LeaderLocationTest.aQuorumTellsTheFinalStepOverSlowLinks` is expected to fail.
