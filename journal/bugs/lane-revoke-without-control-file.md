# Without `control`, `lane revoke` succeeded and the former user kept trading

- **Found by:** an independent model tester of the operator's tools, on real processes, in 3 of 3 runs.
- **Symptom:** That file was deleted from a running lane directory. After the command, an attached client's requests were still logged.
- **Cause:** The directory counted as not yet prepared, so no file was replaced.
- **Fix:** The command refuses, and names the remedy, if the user has access to the lane's file there. It costs nothing. Without `finality` it already failed.
- **Test:** `LaneFileReplacementTest.revocationIsRefusedIfTheControlFileWasDeleted`, which failed before the fix.
- **Reproduction:** The script still reports the requests that follow, because a refused command ends no access.
