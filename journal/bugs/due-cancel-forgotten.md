# A cancel on disconnect that was due during a disk stall was forgotten when the client returned

- **Found by:** an independent model tester of the clients.
- **Symptom:** A client with three firms stopped for four timeouts while three disks stalled. Only the first firm's orders were canceled.
- **Cause:** The round thread holds one step of the venue at a time. The other firms were due only for as long as they stayed silent.
- **Fix:** The active sequencer decides each cancel at the scan that finds it due, and keeps it until it is committed. The returning client's registration is confirmed only after it.
  `disconnect_cancels_total` now counts at that decision, which is therefore what the simulator checks against the polls.
- **Cost:** One bit test for each firm in a scan, on the replication thread.
- **The audit's check changed:** It required the silence to end at most 1 s before the last request that precedes the cancel. After a stall, requests can pass between two due cancels, so it would have rejected
  what rule 2 demands. That second now counts only time in which the venue served, as the check for late cancels does. `DoctoredDisconnectTest.acceptsACancelThatAStallOfTheVenueHasDelayed` has both outcomes.
- **After a failover:** The decision ended with its epoch, and a standby makes none for a firm that polls again. It cannot tell whether the active sequencer has kept the firm for polls that it did not see itself, so it could break rule 3.
- **Failed attempt:** After a restart of the sequencers, only the client knows of its silence. So it marked its firms as expired, with the unused value 3 of the session record, until its new request was confirmed.
  Such a firm counted as silent, also in the poll reports, until its cancel was logged. All of `DisconnectScenarioTest` then passed, with the open case and with a restart of both sequencers.
  But 12 of the seeds 1 to 300 failed the `DISCONNECT` check, first 24 and 80: a sequencer decided a cancel although the firm was polling on its host. The attempt would also cancel after a pause of the whole host,
  and block a resumed client while the firm polls on another host.
- **Why no sequencer can fix it under that check:** The check allows a decision only within a fifth of a finality bound after the end of a silence on the sequencer's host. In that test, the next active sequencer is
  the killed one, which starts on the client's host 15 ms after the client has resumed. No disk has the decision. A standby could pass it on, but not if it restarts too. So either the cancel is lost, or rule 3 must allow
  one at any time between a silence and the client's next confirmation.
- **Rejected without a run:** A mass cancel from the client library. It has no client order id of its own, and would remove the orders of a later session on another host, against rule 4.
- **Second fix:** The sequencer writes its decision into the lane's session record, with its final step. A successor on that host repeats the cancel if the registration is not later than that step. Meanwhile the host does not report the firm's polls,
  so a leader on another host finds the silence too. A poll on another host removes the decision. The simulator's check now also allows a decision that repeats a valid one of the same host, for the same registration.
- **Third fix:** A network lane is in private memory, so the sequencer sends its decision to every gateway, and they report it to each later leader. A paused gateway can deliver it long after the firm has continued. So it applies to no later registration,
  and not after a reservation of a later epoch, which is the only trace of a FIX session that has kept its registration. A sequencer without a quorum now also counts a network firm's silence if it reaches every gateway, because no report can then be missing.
- **Cost of the third fix:** Three messages of 24 bytes for each cancel and gateway. A bind after a failover waits for such a cancel. Nothing changes in the round.
- **Rejected:** A report of its own silence by the client. It would miss a partition of the client and other libraries, and would cancel while a second program of the firm polls.
  the firm has continued, and a FIX session keeps its registration step across a failover. The record also has room for only 512 firms of a lane.
- **Over 512 firms:** The session record had room for only 512 firms of a lane. The decisions are now in the control file, which has a bit for each firm, and which no client can write (`DisconnectMonitorTest.successorLogsTheDueCancelOfAClientThatHasResumed`).
- **Still open:** A stall that starts and ends while no sequencer is active has no decision. An [attempt with the gateways' evidence](rebuild-restarts-disconnect-timeout.md) canceled early.
- **Test:** `DisconnectScenarioTest.cancelThatIsDueDuringADiskStallFollowsItAlthoughTheClientHasResumed` and `cancelThatIsDueDuringADiskStallSurvivesAFailoverAfterTheClientHasResumed`, seen to fail before the fixes.
  `NetworkRegistrationTest` has the cases of the gateways; the first was an expected failure.
