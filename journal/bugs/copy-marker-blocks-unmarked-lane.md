# A refused copy's marker blocked a latest `store` that had logged none on that lane

- **Found by:** a model, while it fixed [the refusal by commit count](unused-copy-blocks-latest-store.md).
- **Symptom:** A copy from before any Logon served one lane before the search of another exposed it. The latest store had held that lane only without a sequencer, and then exited as an old copy too.
- **Cause:** The copy's markers had the present time, which exceeded the latest store's time for that lane.
- **Fix:** While a search is pending, a marker's time is the stored one plus 1 ms, which still exposes that store's own earlier copies. Once no search is pending, a lane's first Logon stores the present time, with or without a marker.
  Cost: the error for a marker from during a search names a time that is too early.
- **Test:** `GatewayRestartTest.aRefusedCopyDoesNotBlockALatestStoreWithAnUnmarkedLane`, on real processes, which failed before the fix, and `aMarkerFromDuringASearchExposesACopyFromDuringThatSearch`.
- **Still open:** If the latest store had a pending search too, the copy's marker equals its own next one, so it must exit: `aRefusedCopyDoesNotBlockALatestStoreWithAPendingSearch` is expected to fail.
  By reading, it also exits if the copy logs more markers, at one a second, than there were milliseconds between the copied store's start and that Logon.
  Without markers during a search, one lane's missing key would leave later old copies undetected.
