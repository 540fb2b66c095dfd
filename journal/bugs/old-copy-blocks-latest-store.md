# After a start on an old copy, the latest `store` was refused for good

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** After a reboot, a gateway was started on an old snapshot, and exited. The latest directory was put back, as the message says, and exited as "an old copy" too.
- **Cause:** An idle lane logged a marker with the present time before the active lane had exposed the copy. By reading, the copy's commits also went into the file in `counters_directory`,
  which then vouched for the copy at its next start, and could refuse the latest store.
- **Fix:** Unless that file proves the store to be the latest, the gateway writes neither until all lanes that it has held have caught up. Cost: while one of them lacks its key or its feed after a reboot,
  only `commit-marker` records the store's age. The other lanes still serve their firms.
- **Test:** `GatewayRestartTest.aRefusedOldCopyDoesNotBlockTheLatestStore`, which fails without either part.
- **Reproduction:** It passes.
