# Damage to a final epoch start or to the last final block made a replica empty

- **Finder:** a model review of the [deferred repair](old-damage-on-three-replicas-stops-cluster.md).
- **Effect:** With two such replicas and a power loss, the cluster waited for `--accept-data-loss`, although three copies were intact.
- **Cause:** The last segment stored an epoch's entry and the log's end only in those blocks.
- **Fix:** Each flush group repeats both in its padding, if they fit; the empty group of an idle replica has room for 165 epochs. No size or version changes. **Cost:** about 100 bytes to encode in each flush.
  **Open** for a block that the replica does not record as final, and for the only snapshot of a pruned log. It may be final elsewhere, so the replica must not deny it, and it must not vote for a block that it cannot read.
- **Attempt:** Such a replica granted an epoch, and became empty only at the join. That needed no override in two scenarios, nor on real processes with damaged snapshots. It is not included, because 4 of 20,000 seeds ended
  with `NO_PROGRESS`, each beside a disk with other steps after a restore. It was not established whether the change caused them.
- **Test:** `GroupDamageTest.theLossOfAnyFinalGroupKeepsTheLogsEndAndHistory`, seen to fail before the fix. `damageToABlockThatIsNotFinalKeepsTheVote` is expected to fail.
