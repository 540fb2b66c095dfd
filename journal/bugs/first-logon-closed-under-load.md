# An overloaded gateway closed a valid first Logon

- **Found by:** the gateway's tests, whose first Logon failed now and then under extreme CPU load.
- **Symptom:** On four CPUs with 16, 48 and 120 busy loops, a lane's first Logon took 5 s, took 10.5 s, and was closed without a reply. The TLS handshake took at most 2.3 s of that.
- **Cause:** The 10 s that a connection has to log on included the gateway's own work: a query of the replicas for each of the lane's firms, and the lane's first catch-up, in a new JVM.
  A second fault was found by reading: each retry of that query had the whole timeout again, also after its Logon had expired. The connection still ended on time, but later Logons waited for those queries.
- **Fix:** The 10 s end with the check of the password. The lane then has 30 s, and a query starts with at most the remaining time.
  Cost: a Logon for an unavailable lane is closed after 30 s instead of 10 s. A firm's next Logon continues the work, as before.
- **Test:** `FirstLogonTest`, which failed before the fix. `GatewayRestartTest.aRestartAwayFromTheLeaderWaitsForNoRegistration` has 36 lanes instead of 12, which keeps its ratio to the limit.
- **Reproduction:** With 120 busy loops the first Logon was now confirmed, after 43 s. A higher load can still exceed the limits.
