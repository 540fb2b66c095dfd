# Without a sequencer on its host, a restarted gateway refused every Logon

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** Firms got no fills while their orders traded on the other host.
- **Cause:** Only the lane client checked the history and knew the final step, and it needs a local heartbeat.
- **Fix:** The gateway's feed and its check of the history need no lane client, and no lane directory. After 1 s without a local sequencer, a
  replica's final step ends the catch-up.
- **Test:** `GatewayRestartTest.answersAndReportsWithoutASequencerOnItsHost`. It was not run on the old code.
- **Reproduction:** It passes.
