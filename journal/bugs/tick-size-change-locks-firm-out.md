# After a change of `tick_size`, a firm without any order could never log on

- **Found by:** an independent model tester.
- **Symptom:** Every Logon was closed because of open orders that the book did not have. The cancel of a lost session with 7001=Y was never sent either.
- **Cause:** The size was checked at the end of the owner's recovery, before the pending orders were rejected and that cancel was submitted. The failed check ended the owner without a commit.
- **Fix:** The check is a condition of the Logon. It follows the results of the pending requests, and ends in a Logout that names both sizes.
- **Cost:** None.
- **Test:** `TickSizeChangeTest.anOrderThatNeverReachedTheBookIsRejectedAtItsOwnPrice` and `theCancelOfALostSessionPrecedesTheCheck`.
