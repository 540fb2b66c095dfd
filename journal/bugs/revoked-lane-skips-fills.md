# A client that polled during `lane revoke` lost final fills silently

- **Found by:** an independent model tester of the operator's tools, in 4 of 4 runs. It is a regression of the replacement of a revoked lane's files.
- **Symptom:** After a new grant, a client on the same state file got neither the fills from the time of the revocation nor a gap.
- **Cause:** The first client kept its mapping of the old event file, and of the live finality file. Once the lane's damage bit was clear, it took the idle ring for complete through the final step, and stored that position.
- **Fix:** A sequencer invalidates its ring in the old file when it leaves it. The client then reports a gap, or turns to the feed, which throws for the revoked key. The reading rule is unchanged, so it needs no new library.
- **Correction:** An independent model tester of the fix lost fills when the sequencer was down during the revocation, after it had detached the lane. `lane revoke` now invalidates all old rings too.
  That alone would not do, because a running sequencer's repair can erase its mark. `LaneFileReplacementTest.revocationInvalidatesTheOldRingOfASequencerThatIsDown` failed before.
- **Test:** `LaneFileRestorerTest.readerOfAReplacedEventFileFindsItsRingInvalid`, which failed before the fix. The tester's script passes with it.
