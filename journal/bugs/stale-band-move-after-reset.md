# A stale move followed a reset of the price band

- **Found by:** an independent model tester.
- **Symptom:** 81 ms after `set-limits --price-band-bps`, a move to a price of the old band shifted the new one a whole width from the market. Another move followed a halt.
- **Cause:** A move comes from a sample that is 100 ms old, and the mover learned of both controls only through later samples. So a halt between two samples restarted nothing either.
- **Fix:** All controls pass one submitter, one at a time. It counts those that set the band, halt or close, and the mover discards its samples when that count changes.
- **Cost:** One comparison in each cycle of the replication thread. The round is unchanged.
- **Test:** `PriceBandMoverTest.settingTheBandDiscardsTheSamples` and `haltBetweenTwoSamplesRestartsTheInterval`.
