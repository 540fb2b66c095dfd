# The first sequence reset after an upgrade lost an unreceived fill

- **Found by:** an independent model tester of the operator's tools, on real processes, with stores of 0.3.0 and 0.4.0.
- **Symptom:** A firm's connection ended before it had read a fill. The venue was upgraded, and the firm logged on with a sequence reset. The fill was never reported.
- **Cause:** Earlier stores record no confirmation, and `SessionStore` took all their sent reports for confirmed.
- **Fix:** If a session cannot have ended with a Logout, because its last message is stored, their ring of sent messages is the unconfirmed start of the queue of reports. It is read in place, so the conversion copies nothing.
- **Cost:** If such a firm resets, it gets the reports among its last 100,000 messages since the previous reset again, with PossResend.
- **Failed attempt:** The first fix did that for every firm. One that followed 0.4.0's rule, to reset only after a confirmed Logout, would have got a whole day's fills twice. `aResetAfterALogoutRepeatsNoReport` failed with it.
- **Remainder:** Those stores omit Heartbeats and Logouts alike. So a report that precedes an unreceived Heartbeat is lost at a reset, as in 0.4.0. `aResetRepeatsTheReportsThatPrecedeAnUnreceivedHeartbeat` has the same store as the previous test, and is expected to fail.
- **Test:** `UpgradedReportsTest.theSentReportsFollowEveryResetUntilTheyAreConfirmed`, which failed before the fix.
- **Reproduction:** It fails on 0a17f885, and passes with the fix from 0.2.0, 0.3.0 and 0.4.0.
