# A copy of `store` from before a lane's first Logon was taken for the latest

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a reboot and a restore, the gateway reported no fill of that lane's resting order, and answered its cancel with `unknown_order`.
- **Cause:** A store reads the markers only of the lanes that it has held, and those were idle.
- **Fix:** A lane's first Logon logs a marker on every lane that the gateway already holds. A store that holds none records the venue's final step once a minute (`UnheldLanes`).
  If nothing proves it to be the latest at its next start, it searches each lane's later steps for a marker, and exits if it finds one. A store that has never reached the replicas searches the last 2^24 steps.
  Only the lost store had the ClOrdIDs, so no fix can answer for them.
- **Cost:** A lane's first Logon waits for that lane's search. With 49 lanes, it took 0.9 s after a reboot instead of 0.4 s, in one run each on an overloaded machine. A lane without a key delays no other.
  If another gateway has served one of its lanes since it last ran, such a store exits after a reboot, as one that has held the lane does. The same remedy applies.
- **Test:** `GatewayRestartTest.theLogExposesACopyFromBeforeTheFirstLogonOfOneLane` and `theLogExposesACopyFromBeforeAnyLogon`, on real processes. The second replaces a test that expected the order's state.
  `UnheldLanesTest` checks that the latest store still starts without an archive, without another lane's key, and after the markers of a lost store.
- **Still open:** If the markers are in no archive, the copy equals a latest store that has had no Logon, which must start. The gateway then logs a warning, and
  `aCopyFromBeforeAnyLogonIsRefusedWithoutAnArchive` is expected to fail. Nor is a copy detected that has no `store`, or whose markers precede those 2^24 steps.
- **Dropped attempt:** A search at each lane's first Logon, from its firms' first order step. By reading, one unused lane stopped the markers of all others, and a correct store waited for a replay of the lane's whole history.
