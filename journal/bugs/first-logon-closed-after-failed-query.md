# One failed query of the replicas closed a lane's first Logon

- **Found by:** reading, after the first Logon of two tests was closed at a load average of about 100.
- **Symptom:** The connection was closed without a reply, before the 10 s that a Logon may take.
- **Cause:** A lane's first Logon queries the replicas once. That fails at once while no replica is synced, and after 5 s if the handshakes time out.
  That this closed those two Logons is an inference: the [limit of 10 s](first-logon-closed-under-load.md) had the same symptom.
- **Fix:** The query is repeated until that limit.
- **Test:** `LaneAvailabilityTest.aFirstLogonOutlastsAFailedQueryOfTheReplicas`, in which a missing key fails the query. It failed before the fix.
