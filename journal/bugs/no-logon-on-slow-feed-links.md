# With slow feed links, a restarted gateway accepted no Logon while another host led

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 restarts. It was a regression of the [query of a quorum at the start](gateway-starts-at-cut-off-replica.md).
- **Symptom:** With a round trip above 0.33 s on the feed links, no Logon was accepted. The log said only that the firm's lane was not available.
- **Cause:** `LeaderLocation` gave the connection, the handshake and the query 1 s together, and each attempt opened new connections.
  Above 0.5 s, `FeedClient` also closed each connection before the end of its handshake, in any program.
- **Fix:** A query that times out without a result is repeated with 2 s, and then 5 s. `FeedClient` keeps an overdue handshake while it tries the next replica, and uses the one that ends first.
  A silent replica thus costs it no more time than before. A subscription still needs an answer within the feed's timeout of 1 s.
- **Cost:** While a replica is silent and the others give no result, a gateway needs up to 5 s instead of 1 s to notice their return. A feed client can have two handshakes open.
- **Other timeouts, by reading:** A lane's catch-up and a first Logon's queries continue after the Logon's 30 s. The timeouts of a Logout and of a closed connection discard no report or request, because the next Logon recovers them.
- **Test:** `LeaderLocationTest.aQuorumTellsTheFinalStepOverSlowLinks` and `DelayedLinkTest.connectsIfEveryHandshakeExceedsTheTimeout`, which failed before the fix.
