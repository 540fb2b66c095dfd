# A gateway's stall of under 3 s changed another program's timeout

- **Found by:** the model that fixed [the case of a longer stall](resumed-gateway-ends-registration.md).
- **Symptom:** During a pause of 2.7 s, a session with 7001=Y ended, a program on another host registered the firm for an hour, and the lead returned. The resumed gateway changed that timeout to 3 s,
  after which the venue canceled the firm's orders.
- **Cause:** A renewal waits for the feed and for the end of the input, but the wait must not make a live session's registration time out. The gateway's only means to resume heartbeats was to request its timeout again.
- **Fix:** It now resumes only the heartbeats, with `LaneClient.retainCancelOnDisconnect`. That keeps the session record's existing value 3, which requests nothing. The renewal still waits, and an ended session gets none.
- **Cost:** If the feed stays behind, a live session's orders wait for it beyond the first 2.5 s. Meanwhile its heartbeats also keep another program's registration of the firm from timing out.
- **Limit:** A session counts as [running](idle-session-retakes-firm.md) until the gateway has read its end. The renewal does not wait after a gap of under 1 s, or while the lane shows no new epoch.
- **Test:** `GatewayRestartTest.aStallWithinTheTimeoutChangesNoRegistrationOfAnotherProgram`, which fails without the fix. It needed a poll within a real 0.5 s, and now has a manual clock and checks the session record too.
  `LaneClientTest.retainedFirmLogsNoStepAndKeepsItsOrdersUntilItIsReleased`.
- **Reproduction:** The symptom showed on real processes of 87f325c8, and with the fix the gateway logs no step. A live session whose feed was cut for 6 s after the pause kept its orders, with and without a takeover,
  and they were canceled once the gateway was killed.
