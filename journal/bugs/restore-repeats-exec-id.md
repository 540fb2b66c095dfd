# ExecIDs and OrderIDs repeated after a restore

- **Found by:** an independent model tester.
- **Symptom:** A firm had used a binary id in nanoseconds. After a restore, a new rejection had the ExecID of a lost one, and a new order had a lost OrderID.
- **Cause:** Both came from a counter that was assumed to be below the time in microseconds, and that skipped to that time.
- **Fix:** The ExecID of a rejection by the gateway, and that of a notice, end with the random id of the firm's owner, so they depend on no clock. After a restore, a counter that is above the time advances by the microseconds since its state was last loaded. An OrderID, which is the id in the book, still repeated if the backup preceded the firm's first FIX request after such a binary id. The counter now continues at a distance from that id, which is a hash of the incarnation id below 2^32. Two histories with a million such orders each then overlap with a probability of 1 in 2,000.
- **Cost:** Those ExecIDs are up to 14 characters longer. After a restore, a binary client with ids in nanoseconds can be up to 4.3 s behind a FIX request of its firm.
- **A lost id that the clock reaches:** If the restore had lost the binary order too, later ids followed the clock, which could reach the lost ones. An id that is over 100 ms ahead of the time is now odd, and any other is even, so those two kinds never meet. A request thus takes up to two ids. The ids that release 0.6.0 has given have either parity. An OrderID apart from the book's id was rejected, because it is the key of the stored orders.
- **Test:** `RestoredSessionTest.noIdIsRepeatedAfterABinaryIdAboveTheTimeInMicroseconds` and `noExecIdIsRepeatedAfterARestoreWithAStepBackOfTheClock`. They failed before the fix. `noOrderIdIsRepeatedIfTheBackupPrecedesTheFirstRequestAfterALargeBinaryId` and `noOrderIdIsRepeatedThatHasContinuedALostBinaryIdAboveTheTime` were expected failures.
