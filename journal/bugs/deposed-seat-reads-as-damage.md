# A deposed sequencer's response read as a damaged request file

- **Found by:** an independent model tester, by reading.
- **Symptom:** `poll` threw "the lane's request file was damaged", and the C library returned `NOVARA_DAMAGED`, although nothing had touched the file.
- **Cause:** Without an active sequencer, a client writes to the ring of seat 0. A sequencer of that seat that was paused before its sweep answers there in its old epoch, until its compare-and-set fails. After a response of the successor, that looked out of order.
- **Fix:** A response of an earlier epoch than the last delivered one is BUSY if its checksum holds. The request followed one that the successor answered, so the earlier epoch cannot have committed it.
- **Cost:** None. The check is on the path that threw.
- **Test:** `DeposedSeatTest` and `CLibraryTest.responseOfADeposedSeatAfterOneOfItsSuccessorIsBusy`, which both failed before the fix.
