# Open results got no delay notice on a host with a lower uptime

- **Found by:** a model developer, from a lead that came from reading the code.
- **Symptom:** Not seen on processes.
- **Cause:** Their times were of the old clock, and so in the future.
- **Fix:** `open` and the recovery limit them to the present.
- **Test:** `ClientNoticeTest.reportsADelayAfterAMoveToAHostWithALowerUptime`.
  Seen to fail without the fix.
- **Reproduction:** There is no script.
