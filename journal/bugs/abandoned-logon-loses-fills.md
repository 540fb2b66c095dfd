# A Logon that the firm had abandoned lost its fills

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** A starting gateway accepted a Logon whose connection had been closed for seconds, and wrote the queued fills to it. The next Logon with
  a reset got none.
- **Cause:** A report counted as delivered once it had a sequence number.
- **Fix:** That of [the reset](sequence-reset-loses-fill.md). A waiting Logon whose connection has ended is also dropped, without a reply or a reset.
- **Test:** `ReportDeliveryTest.anUnconfirmedFillFollowsEveryResetAlsoAfterARestart`. It fails with the fix taken out.
- **Reproduction:** It passes.
