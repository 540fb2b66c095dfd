# A `lane revoke` that was repeated after a restore left the old key valid

- **Found by:** a model, by reading. The test confirmed it on real processes.
- **Symptom:** The first command replaced the key but did not finish. A restore lost its step, and `key confirm` ran on another host without this one's `public.keys`. The repeated command exited with 0, and the old key worked.
- **Cause:** `laneN.ended-grant` [records that the key is replaced](paused-standby-keeps-lane-key.md), and the repetition trusted that.
- **Fix:** The repetition logs the key directory's last revocation again if the replicas lack it. The key step is the same, so the other hosts' copies stay valid.
- **Cost:** The repetition needs a replica's answer.
- **Test:** `RestoredKeysTest.repeatedLaneRevokeLogsTheRevocationThatARestoreHasLost` failed before the fix.
