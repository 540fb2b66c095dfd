# The lead did not return to a host whose guard was stopped

- **Found by:** An independent model tester.
- **Symptom:** The only sending client could enqueue nothing for 40 s, while an idle client kept the lead on the other host.
- **Cause:** Without a responder the library refuses each offer, so the tail never moved.
- **Fix:** Both libraries store the time of a refused offer in the session record, and the sequencer counts that as a request.
- **Cost:** One store for each offer that a closed interval refuses.
- **Test:** `LaneHostStateTest.eachOfferThatNoResponderAcceptsChangesTheSessionRecord` and `CLibraryTest.showsARefusedOfferInTheSessionRecord`.
