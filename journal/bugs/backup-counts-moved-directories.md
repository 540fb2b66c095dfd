# The directories of moved replicas completed the quorum of a backup

- **Found by:** an independent model tester.
- **Symptom:** `backup` of a stopped cluster exited with 0 for a copy that lacked a final step.
- **Cause:** It took the replicas' hosts from an outdated cluster file.
- **Fix:** It reads a directory only if the member list also has that replica on this host.
- **Cost:** None.
- **Test:** `BackupCommandTest`.
