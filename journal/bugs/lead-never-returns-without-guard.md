# The lead did not return to a host whose guard was stopped

- **Found by:** An independent model tester.
- **Symptom:** The only sending client could enqueue nothing for 40 s, while an idle client kept the lead on the other host.
- **Cause:** Without a responder the library refuses each offer, so the tail never moved.
- **Fix:** Both libraries change a word of the session record while offers are refused or a request is unanswered, and the sequencer counts that as a request.
  Counting only the refusals did not pass the reproduction: a client that waits for a response offers nothing more.
- **Cost:** One store for each offer that a closed interval refuses.
- **Test:** `LaneHostStateTest` and `CLibraryTest.showsARefusedOfferInTheSessionRecord`.
