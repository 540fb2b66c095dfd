# An archive that could not be read counted as empty

- **Found by:** an independent model tester, on real processes. The cases of a single unreadable file were found by reading.
- **Symptom:** During an outage of the archives, a gateway accepted an old copy of its `store` and never reported a fill. `inspect` called a replica intact while its archive was not mounted. A prune could omit its `.range` file.
- **Cause:** Four layers each turned an error into absence. `openArchive` used `Files.exists`, `ArchiveReader` skipped a file after an I/O error, the feed sent PRUNED for every failure, and the search for markers skipped a step after any `FeedException`.
- **Fix:** `openArchive` returns null only if the name does not exist, which replaces the check in `inspect`. The reader throws an I/O error unless another file supplies the block. The feed sends ARCHIVE_UNAVAILABLE.
  One such answer marks the client's exception as an outage, because a single replica may keep the only copy. The search then repeats.

| Option for an empty mount point | Result |
|---|---|
| Require files whenever the log is pruned | Rejected: the operator may delete them all, and a replaced or restored replica has none. |
| An identity file in every archive | Rejected: scripts that move all files of a plain subdirectory would stop the next prune, and replicas share and exchange archives. |
| Compare device numbers | Rejected: a bind mount has the number of its source. |
| A marker in the archive and one in the directory, once link(2) has failed | Chosen. A link fails across any two mounts. |

- **Limits:** An archive of an earlier release gets its markers at the next start at which it is mounted (`externalArchiveOfAnEarlierReleaseIsMarkedWithoutAPrune`). Until then, its empty mount point equals an archive whose files the operator has deleted.
- **A replica that is down** counted as lacking the steps after 10 s, so a gateway's `--accept-data-loss` could discard sessions whose steps that replica had. The exception is now an outage until all five have answered.
  A replica that is lost for good answers once it runs on an empty directory. `FeedSubscriptionTest.prunedStepsFailAlsoWhileOneReplicaIsDown` fails without that.
- **Tests:** `FileSystemDiskTest.danglingArchiveLinkIsAnError` and `emptyMountPointIsAnErrorForReadersAndWriters`, `LogArchiveTest.unreadableSegmentIsAnErrorAndNoGap` and `FeedSubscriptionTest.unreadableArchiveIsAnOutageAndNoLoss` failed before the fix.
  `GatewayRestartTest.searchForMarkersWaitsForAnUnavailableArchive` runs the gateway's case on real processes.
