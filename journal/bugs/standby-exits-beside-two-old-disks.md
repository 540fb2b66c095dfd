# A standby exits beside two disks from before a restore (open)

- **Found by:** `novara simulate --seed 7000512` on `402fd8e9`, one of 800 seeds.
- **Symptom:** In a restored cluster, two replicas were rolled back to their restored state, and became synced again. Two others then returned with directories from before the restore.
  When the second had started, a standby exited with "the replicas are of another incarnation than step 591". The simulator ends a run at such an exit, so the rest was not checked.
- **Cause:** Not known. `IncarnationSelector.update` throws if three replicas hold an incarnation that contradicts the final history, but the trace shows only two. A status from before a replica's catch-up may be the third.
