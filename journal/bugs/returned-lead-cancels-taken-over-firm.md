# An early return of the lead canceled the orders of a program that had taken the firm over

- **Found by:** reading.
- **Symptom:** A firm continued on the other host with a registered lane client, and its FIX session ended. The lead returned within 6 s, and the gateway sent a mass cancel.
- **Cause:** The cancel that was to be [dropped after 6 s](dropped-cancel-then-next-logon.md) was offered until then.
- **Fix:** It is withheld. Cost: the firm's FIX requests get `busy` for those 6 s, even if the lead returns earlier.
- **Test:** `GatewayRestartTest.aReturnOfTheLeadKeepsTheOrdersOfAProgramThatTookTheFirmOver`, which failed before the fix. On a host that takes over 6 s to start a sequencer, it passes without it.
