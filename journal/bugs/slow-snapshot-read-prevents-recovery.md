# A sequencer never got a book if reading the snapshot took over 320 election timeouts

- **Found by:** an independent model tester of the core, on real processes.
- **Symptom:** With 15 million orders and disks that read 20 MB/s, restarted sequencers abandoned every epoch, beside five synced replicas.
- **Cause:** A replica verified the whole file before the first chunk of each request, and a request's timeout stops doubling at 16 s.
- **Fix:** A verification whose transfer sent no content counts for the next request. The bytes that are sent are still verified. It costs no time.
- **Not built:** A timeout without a limit, which a silent replica would use up. No verification before the first chunk: a forced election could take the aborted transfer for a lost block.
- **Test:** `SnapshotMisreadTest.requestAfterAnAbandonedOneVerifiesOnlyTheBytesThatItSends`, which failed before the fix.
- **Reproduction:** The service resumed after 101 s, because the timeouts and the elections' back-off must first grow. In two runs on four overloaded CPUs the snapshot was loaded, but the script's 150 s ended before the service resumed.
