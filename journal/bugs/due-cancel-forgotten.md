# A cancel on disconnect that was due during a disk stall was forgotten when the client returned

- **Found by:** an independent model tester of the clients.
- **Symptom:** A client with three firms stopped for four timeouts while three disks stalled. Only the first firm's orders were canceled.
- **Cause:** The round thread holds one step of the venue at a time. The other firms were due only for as long as they stayed silent.
- **Fix:** The active sequencer decides each cancel at the scan that finds it due, and keeps it until it is committed. The returning client's registration is confirmed only after it.
  `disconnect_cancels_total` now counts at that decision, which is therefore what the simulator checks against the polls.
- **Cost:** One bit test for each firm in a scan, on the replication thread.
- **The audit's check changed:** It required the silence to end at most 1 s before the last request that precedes the cancel. After a stall, requests can pass between two due cancels, so it would have rejected
  what rule 2 demands. That second now counts only time in which the venue served, as the check for late cancels does. `DoctoredDisconnectTest.acceptsACancelThatAStallOfTheVenueHasDelayed` has both outcomes.
- **Still open:** The decision ends with its epoch, and a standby makes none for a firm that polls again. It cannot tell whether the active sequencer has kept the firm for polls that it did not see itself, so it could break rule 3.
  It could keep the cancel while the returning client's request is unconfirmed; the simulator's check of rule 3 forbids that, and it was not built.
  `DisconnectScenarioTest.cancelThatIsDueDuringADiskStallSurvivesAFailoverAfterTheClientHasResumed` is expected to fail.
- **Test:** `DisconnectScenarioTest.cancelThatIsDueDuringADiskStallFollowsItAlthoughTheClientHasResumed`, seen to fail before the fix.
