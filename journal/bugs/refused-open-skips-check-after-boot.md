# A refused `open` used up the check after a boot

- **Found by:** An independent model tester.
- **Symptom:** After a power loss, `open` asked for a feed. The next client had one, and did not replay the requests that its old state file lacked.
- **Cause:** `open` stored the new boot id before it could fail.
- **Fix:** A failed `open` restores the header and the history from a copy. A client without a feed stores a placeholder instead of the boot id until its listener has accepted the event gap.
  Opening a private copy and renaming it was rejected: that needs 7 MiB of free space and write access to the directory, and replaces the owner and links of the file.
- **Cost:** Each `open` copies 66 KB.
- **Test:** `InterruptedOpenTest`, which fails and kills an `open` at each read of the clock or the lane directory.
