# Damage to a final epoch start or to the last final block made a replica empty

- **Finder:** a model review of the [deferred repair](old-damage-on-three-replicas-stops-cluster.md).
- **Effect:** With two such replicas and a power loss, the cluster waited for `--accept-data-loss`, although three copies were intact.
- **Cause:** The last segment stored an epoch's entry and the log's end only in those blocks.
- **Fix:** Each flush group repeats both in its padding, if they fit; the empty group of an idle replica has room for 165 epochs. No size or version changes. **Cost:** about 100 bytes to encode in each flush.
  **Open** for a block that the replica does not record as final, and for the only snapshot of a pruned log. It may be final elsewhere, so the replica must not deny it, and it must not vote for a block that it cannot read.
- **Attempt:** Such a replica granted an epoch, and became empty only at the join. That needed no override in two scenarios, nor on real processes with damaged snapshots. Four of 20,000 seeds ended
  with `NO_PROGRESS`. One of them repeats on the attempt's last commit, through [a mistake of the check](simulated-operator-ignores-later-generation.md), and all four pass with its fix.
- **Why it was given up:** It was unsafe in a way that those seeds did not show. With damage in both a final block and a later one, recovery reported only the first, so the replica kept a block that was not final and
  that it could not read, and was free to vote for it. By reading, it also changed the recovery of a log with an older snapshot, and of a lost start under old metadata. Each can be corrected, but seeds rarely damage a log,
  so they would not show the next such mistake. A wait that `--accept-data-loss` ends is the lesser harm.
- **Test:** `GroupDamageTest.theLossOfAnyFinalGroupKeepsTheLogsEndAndHistory`, seen to fail before the fix. The two `damageTo*KeepsTheVote` are expected to fail.
  `damageToAFinalBlockHidesNoDamageToALaterOneThatIsNotFinal` passes, and fails with the attempt.
