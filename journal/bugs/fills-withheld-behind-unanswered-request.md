# A client got no fills while its host had no responder or no quorum

- **Found by:** an independent model tester of the client library. The case without a quorum was a known issue.
- **Symptom:** With one request in flight, the events stopped for good. Without open results, a cut-off client never asked its feed.
- **Cause:** Events wait for the responses of earlier requests, which only a responder gives. The feed was polled only for an old open
  result.
- **Fix:** After a finality bound the client reads the decision and its slots. If none has a committed response, the steps that it saw
  before hold none of its requests, and their events follow. It also uses the feed when no seat has had the position of the venue for ten
  bounds.
- **Test:** `ClientNoticeTest.deliversFillsWhileARequestWaitsForAResponder` and `deliversFillsFromTheFeedWhileTheSequencerIsCutOff`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
