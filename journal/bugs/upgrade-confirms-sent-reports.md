# The first sequence reset after an upgrade lost an unreceived fill

- **Found by:** an independent model tester of the operator's tools, on real processes, with stores of 0.3.0 and 0.4.0.
- **Symptom:** A firm's connection ended before it had read a fill. The venue was upgraded, and the firm logged on with a sequence reset. The fill was never reported.
- **Cause:** Earlier stores record no confirmation, and `SessionStore` took all their sent reports for confirmed.
- **Fix:** Their ring of sent messages is the unconfirmed start of the queue of reports. It is read in place, so the conversion copies nothing.
- **Cost:** Those stores do not show a confirmed Logout either. A firm that resets before it has confirmed them gets the reports among its last 100,000 messages since the previous reset again, with PossResend.
- **Test:** `UpgradedReportsTest.theSentReportsFollowEveryResetUntilTheyAreConfirmed`, which failed before the fix.
- **Reproduction:** It fails on 0a17f885, and passes with the fix from 0.2.0, 0.3.0 and 0.4.0.
