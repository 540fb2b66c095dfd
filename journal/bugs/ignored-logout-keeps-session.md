# A firm that ignored the gateway's Logout kept trading, without reports

- **Found by:** a model, by reading.
- **Symptom:** A message with a wrong SendingTime got a Reject and a Logout. The firm went on for 10 s: its 20 orders were applied, and their reports were withheld.
- **Cause:** QuickFIX/J measures its Logout timeout of 2 s from the last message that it has sent, so each Heartbeat or Reject started it again.
- **Fix:** The gateway disconnects 2 s after its first Logout, by the monotonic clock. Requests that cross the Logout are still executed, and their reports follow the next Logon.
- **Test:** `SessionTimingTest.aFirmThatIgnoresALogoutIsDisconnected`, which failed before the fix.
- **Reproduction:** On real processes the connection now ends after 2 s.
