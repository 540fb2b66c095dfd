# After a restore, a fill was reported again without PossResend

- **Found by:** an independent model tester, before the first release with FIX sessions in the log.
- **Symptom:** A fill was unreported in a backup, and reported afterwards. After the restore and the firm's reset, it came again without a flag, so the firm booked it twice.
- **Cause:** The restored session state was consistent with the restored log, so nothing looked wrong. But the firm had seen the lost part.
- **Fix:** A firm's state names the log's incarnation. An owner that finds another one sets PossResend on all reports that are due, treats unknown ClOrdIDs as forgotten, and requires a sequence reset.
  Without that reset, an engine that retries its Logon would raise the gateway's sequence number until it passed, and then miss messages.
- **Test:** `TakeoverTest.afterARestoreAFirmGetsPossResendOnWhatItMayHaveSeen`. It failed before the fix. `FirmTest.aRestoreRequiresOneReset` has the reset.

The fix missed the requests that were pending in the backup. Their `busy` answers are queued behind the recovery, and so left after the flagging had ended: a firm got a second answer without PossResend.
The flagging now ends behind that queue. The random simulation found it in 3 of its first 20 seeds with restores, and `afterARestoreTheAnswerToAPendingRequestOfTheBackupHasPossResend` failed first.
