# One pause in a steady load made the next maintenance a lump

- **Found by:** the percentiles of the time from a commit to the next sweep. At 2M/s on 10M orders, the 99th was 6.6-7.4 µs.
- **Cause:** Every commit without steps meant that a burst would follow, so the maintenance waited for 128 steps. A steady 2M/s has such a pause after about one round in twenty, and 128 steps of a deep book need 7-12 µs.
- **Fix:** Only a second commit without steps expects a burst. An idle sequencer's dry runs make those.
- **Cost and gain:** The 99th percentile fell to 3.5-4.0 µs in the [pipelined build](../pipelined-maintenance.md) in which it was found. On `deep_book` with the present maintenance it stayed at 5.7 µs. BUSY did not fall measurably, because the same work is now shed for in advance.
- **Test:** `MaintenanceTest.onePauseOfASteadyLoadDoesNotPostponeTheMaintenance` fails without the fix.
