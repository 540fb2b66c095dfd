# `FeedClient` skipped records after a listener threw

- **Found by:** an independent model tester of the client library.
- **Symptom:** With `OWN_LANE`, one exception lost the rest of a message: 3,988 of 5,000 fills arrived, and the complete step passed the
  gap.
- **Cause:** The position advanced before each callback, and the connection continued with the next message.
- **Fix:** The position passes a record only when its callback returns, and an exception sends the request again from there. `onProgress`
  and `onFinality` are repeated too. An exception costs one round trip, and possibly a replay.
- **Test:** `FeedReaderTest.repeatsTheRecordWhoseCallbackThrew` and `repeatsProgressAndFinalityWhoseCallbacksThrew`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
