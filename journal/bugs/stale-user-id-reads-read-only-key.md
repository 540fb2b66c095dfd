# Under the systemd units, a grant's stale user id kept the lane's key

- **Finder:** an independent model tester of [the earlier fix](grant-follows-user-id.md), with a read-only bind mount.
- **Effect:** On a replacement host, the user that had that id read the lane's orders. The log had only "Read-only file system".
- **Cause:** `ProtectSystem=strict` kept the start from changing the key's access control list.
- **Fix:** The units of sequencers and guards may write the key directory, whose files their user owns anyway. If the operator mounts it read-only, a starting sequencer revokes the key with the
  directory's `operator.key`, which `lane grant` needs there too. It does so once a lookup shows that the name has another id, or the id another name, so an outage of the name service revokes nothing.
  The key step follows from the key file, so a repetition at the next start revokes no later key.
- **Rejected:** To refuse the start. The other hosts' replicas would still serve that key.
- **Cost:** The lane's user on the other hosts loses its feed until `lane grant` is repeated there.
- **What remains:** From the copy of the directory until a sequencer of that host has started and the cluster serves, nothing of the venue runs that could close the key.
  So the manual copies the directory without its access control lists, and a start now restores the directory's entry as well as the key's. A copy with those lists stays exposed.
  Only a key outside that directory would need no list there. Clients of earlier releases read `laneN.key`, and a link in its place would dangle after each reboot and break a copy onto an older directory.
- **Test:** `ServiceUnitsTest` and `KeyCommandsTest.keyThatAnotherUserCanReadInAReadOnlyDirectoryIsRevoked`, which mounts the directory for a real sequencer. Each fails with its fix removed. The units were not run under systemd.
