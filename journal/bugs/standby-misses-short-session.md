# A standby missed a short session, and canceled early after a handover

- **Found by:** an independent model tester of the core, for 4 of 16 firms.
- **Symptom:** A registered firm returned after 9 s of its 15 s, polled and closed. After a handover, its orders were canceled 4.4-5.5 s after that poll.
- **Cause:** Only the active sequencer must see a session, to confirm it. A standby's scans, or all reports to it, can miss one, and an unchanged registration left no step.
- **Fix:** A request that follows a silence of over two scans logs the registration again, and a standby restarts the silence when it applies one. A rebuild could [hide that step](rebuild-hides-short-session.md).
- **Rejected:** A mark in the session record reaches no other host, and the lane's next client clears it. A later confirmation does not help a paused standby.
- **Cost:** One control step for each firm that returns within its timeout.
- **Test:** `DisconnectScenarioTest.standbyThatMissedASessionCountsFromIt`, which fails without the fix. The tester's script passes with it.
