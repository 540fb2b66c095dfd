# A restarted gateway accepted Logons before it had applied the missed steps

- **Found by:** an independent model tester of the clients.
- **Symptom:** Expired orders had the status New, and after a reset their ClOrdIDs stayed duplicates.
- **Cause:** The catch-up ended when the steps were queued.
- **Fix:** Every Logon waits for the results that are queued for its firm.
- **Test:** `OrderIdentityTest.aLogonWaitsForTheResultsThatPrecedeIt`. It fails with the fix taken out.
- **Reproduction:** It passes.
