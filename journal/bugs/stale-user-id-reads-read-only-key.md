# Under the systemd units, a grant's stale user id kept the lane's key

- **Finder:** an independent model tester of [the earlier fix](grant-follows-user-id.md), with a read-only bind mount.
- **Effect:** On a replacement host, the user that had that id read the lane's orders. The log had only "Read-only file system".
- **Cause:** `ProtectSystem=strict` kept the start from changing the key's access control list.
- **Fix:** The units of sequencers and guards may write the key directory, whose files their user owns anyway. No process can change a directory that the operator mounts read-only:
  the log then names the id, says that it keeps its access, and asks for `lane revoke`.
- **Test:** `ServiceUnitsTest`, written with the fix. The units were not run under systemd. The reproduction holds with a writable directory, and still shows with its own read-only mount.
