# `inspect` called a backup intact that `restore` refused

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** A lost or short last segment, or a damaged manifest, gave exit code 0.
- **Cause:** Only `restore` checked the manifest and the end of the log.
- **Fix:** Those checks are part of the inspection, which `backup` and `restore` run.
- **Test:** Each refusal in `ReplicaBackupTest` checks all three. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
