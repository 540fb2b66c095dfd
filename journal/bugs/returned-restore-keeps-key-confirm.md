# The disks of an earlier restore bring its `key confirm` back

- **Found by:** reading [the earlier fix](second-restore-inherits-key-confirm.md).
- **Symptom:** A backup is restored and confirmed, a key is revoked, and the backup is restored again. Then disks and the `public.keys` of the first restore return, all from before the revocation. The replicas accept the key without a new `key confirm`.
- **Why no design prevents it:** Compare two runs. In run A, the backup is restored once and confirmed, and all hosts lose power. In run B, the hosts continue from that moment to the revocation and the second restore,
  and then get back their files of that moment and reboot. Each process starts with the same bytes in both runs, so it acts alike in both. Run A must accept the keys, because firms would otherwise lose their feeds at every power loss
  until an operator acts. So run B accepts them too. Where the confirmation is stored does not matter: a step in the log returns with the disks, and a file with the key directory.
- **If only some disks return:** With fewer than two, the election keeps the second restore, whose id differs. With [two](two-disks-of-an-earlier-restore.md) it keeps the second restore or waits.
  With three or more it can adopt the first one's steps.
- **Rejected, by reasoning:** A random id in each restored directory, listed by the confirmation, protects only the replicas that kept their new disks. The holder of the key would ask one of the others.
- **Remedy:** The runbook's `key confirm` after each restore, with the newest copies of `public.keys`, revokes the key again.
- **Test:** `RestoredKeysTest.returnedDisksAndConfirmationOfAnEarlierRestoreAreRefused` is expected to fail, and is a row of the fault model.
