# A close after a Logout confirmed an earlier connection's reports

- **Found by:** an independent model tester of this release's fixes.
- **Symptom:** A firm that ignored a gap, logged out and then reset never got its fill.
- **Cause:** The close proves only that this connection's bytes were read. The fix for [resets](sequence-reset-loses-fill.md) had this gap.
- **Fix:** It counts only if no report was unconfirmed at the Logon, or a reset or a resend has covered them.
- **Test:** `ReportDeliveryTest.aCloseAfterALogoutConfirmsOnlyTheReportsOfItsConnection`. It fails with the fix taken out.
- **Reproduction:** It passes.
- **Later:** [A close confirms nothing](inferred-confirmation-loses-reports.md) any more.
