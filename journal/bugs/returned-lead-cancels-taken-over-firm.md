# An early return of the lead canceled the orders of a program that had taken the firm over

- **Found by:** reading.
- **Symptom:** A firm continued on the other host with a registered lane client, and its FIX session ended. The lead returned within 6 s, and the gateway sent a mass cancel.
- **Cause:** The cancel that was to be [dropped after 6 s](dropped-cancel-then-next-logon.md) was offered until then.
- **Fix:** It was withheld for those 6 s. Now it is dropped [as soon as the log shows the takeover](cancel-dropped-during-outage.md).
- **Test:** `GatewayRestartTest.aReturnOfTheLeadKeepsTheOrdersOfAProgramThatTookTheFirmOver`, which failed before the fix.
