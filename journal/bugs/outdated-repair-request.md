# A replica emptied itself on an outdated repair request

- **Found by:** an independent model tester of the core, from reading.
- **Symptom:** A damaged replica was paused while its `RepairRequest` arrived. It discarded its log when it resumed, although it had become one of only three voters.
- **Cause:** The request never expired, neither in the socket nor while the flush thread was blocked.
- **Fix:** The replica ignores the request unless it is from its bound sequencer, and the preceding heartbeat was sent under ten election timeouts ago. The flush thread drops one that has waited as long.
  The sequencer asks again. No message changed.
- **Cost:** A replica whose round trip exceeds ten election timeouts stays `damaged`. A failure during a shorter delay still equals one during the repair.
- **Test:** `StaleMessageTest.aPausedReplicaIgnoresAnExpiredRepairRequest`, seen to fail before the fix, and `DiskVoterStorageTest.repairRequestExpiresWhileTheFlushThreadIsBlocked`.
- **Reproduction:** On real processes, with a pause of 13 election timeouts, the third voter becomes empty on 0a17f885, and now ignores the request.
- **Correction:** An independent model tester of the fix found that a heartbeat without a clock made the request's age negative, with an election timeout above 0.5 s. Such a heartbeat is now ignored for that age. `ProgressTest.aRepairRequestExpiresAlthoughTheHeartbeatsBeforeItHadNoClock` failed before.
