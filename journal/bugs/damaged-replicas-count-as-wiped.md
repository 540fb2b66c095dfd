# Two replicas with damage in blocks that were not final stopped the cluster after a power loss

- **Found by:** a model developer, as the limit of [an earlier fix](old-damage-on-three-replicas-stops-cluster.md). The simulator shows it.
- **Symptom:** Three replicas had every block, but only `--accept-data-loss` resumed service.
- **Cause:** Such a replica cut its log and counted like a wiped one. Beside two wiped replicas, a rebooted host could be a third lost promise and a third lost copy.
  A damaged replica, however, still has its promise, and the groups behind the damage show where its log ended.
- **Fix:** It stores that *former end* with the empty flag. With all five present, it counts as restarted if a granter's log is at least as high. The election then adopts what it would have adopted without the damage.

| Option | Result |
|---|---|
| Keep the log and the vote, as for final blocks | Rejected by reasoning. A vote would count for an unreadable block, and one damaged replica with the longest log would stop every election. |
| Count every replica that has kept its promise | Spin refutes it (`TRUST_ANY_FORMER_END`): the third copy can be rolled back. |
| Keep the former end only in memory | Rejected by reasoning: a second start finds a log without damage. |
| A second record behind the metadata's | Chosen. Release 0.6.0 ignores it, and erases it with its next update, so it never becomes stale. |

- **Three damaged replicas:** An independent model tester showed that a new sequencer then selected no incarnation. One with a former end and the first epoch now counts for the selection (`RollbackTest.threeDamagedReplicas*`).
- **Limits:** The end is unknown if the damage includes it, or if the host record shows a rollback. If both replicas were ahead of all others, the disks equal those after the loss of all three copies of a final block, and the cluster waits.
- **Model:** `FORMER_ENDS` passes with three epochs of one block and three disk faults. With two epochs of two blocks, the search was stopped after 89M states without an error.
- **Reproduction:** Five real replicas elected after such damage and the loss of their host records, also when the damaged two started twice. `inspect` of release 0.6.0 read such a directory.
- **Cost:** 12 bytes in a status, and one more scan of the last segment at a start that finds damage.
- **Tests:** `ReplicaScenarioTest.twoReplicasWithDamageInBlocksThatAreNotFinalElectAfterAPowerLoss` and `RollbackTest.twoDamagedReplicasElectAfterAPowerLossIfAnotherLogIsAsHigh` fail with the old rule. `GroupDamageTest` checks the stored end.
  They replace `damageToABlockThatIsNotFinalKeepsTheVote`, which demanded the first option.
