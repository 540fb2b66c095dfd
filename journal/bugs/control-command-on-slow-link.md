# Control commands never connected over a slow link

- **Found by:** an independent model tester, as a lead.
- **Symptom:** At an election timeout of 50 ms and a round trip of 0.5 s, `halt` timed out without finding a sequencer.
- **Cause:** The handshakes and the first status had 20 election timeouts, which is 1 s.
- **Fix:** A control command gives a new connection at least 5 s. Through a delaying proxy, `halt` now succeeds at round trips of 0.5 s and 1 s.
- **Cost:** A lost attempt on a slow link is repeated later. On a fast one, the reachability probe still replaces it.
- **Test:** `ReplicaSessionTest.aControlClientWaitsForASlowHandshakeAtAShortElectionTimeout`, seen to fail before the fix.
