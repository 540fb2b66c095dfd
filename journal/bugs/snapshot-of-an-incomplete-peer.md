# A replica took the gap in a peer's log for a prune

- **Effect:** A wiped or lagging replica that reached only backfilling peers installed their snapshot, and never fetched the blocks before it. `inspect` found nothing wrong, and the venue had one copy of its records fewer. A peer with damaged blocks could have the same effect.
- **Cause:** An offered snapshot meant only "I cannot send that block". The requester could not tell a prune from a gap.
- **Fix:** Each chunk says whether its sender's log is complete. After a snapshot from an incomplete log, the replica backfills. The flag also replaces most of the rule by which incomplete peers refused some requests.
  **A second rule was needed:** three replicas can now backfill at once. If the other two have pruned, only two complete peers offer a snapshot, and the three would wait for ever, unable to prune or to make a backup. So a backfill also gives blocks up if all four peers lack them.
  **Rejected:** a backfill after every installed snapshot needs no new field. But after an ordinary prune, a replica could then not prune or make a backup while two peers are down.
- **Tests:** `BackfillScenarioTest.replicaThatReachesOnlyABackfillingPeerFetchesTheOldBlocksLater`, for a wiped and for a lagging replica, and `threeBackfillsEndIfTheOtherTwoReplicasHavePruned`. All three failed before the fix.
