# With one replica down, an unused `store` refused Logons for 111 s

- **Found by:** an independent model tester of the FIX gateway, on real processes, in 2 of 2 runs.
- **Symptom:** After a reboot, with 2,000 steps in no archive, the first Logon took 111 s, against 1.4 s with five replicas.
- **Cause:** Each refused probe of [the binary search](old-copy-search-is-incomplete.md) waited 10 s for the absent replica.
- **Fix:** A probe tries each replica once, and skips one that has timed out before. Only the first and the last missing step get the 10 s. If a slow replica then serves the last, the search continues with that wait in each probe, so it misses no marker.
- **Test:** `MarkerSearchTest` counts the timeouts, and checks that a slow replica's steps are read.
- **Reproduction:** On an overloaded machine, the Logon took 26 s instead of 113 s, in one run each. With a paused replica it took 24 and 27 s; an independent model tester measured 33 s without the skip, which only these runs cover.
