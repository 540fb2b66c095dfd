# A client of 0.2.0 with requests in flight could not open after an upgrade

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `open` asked for a feed, although the lane held the requests.
- **Cause:** Release 0.2.0 leaves 0 in the slot word that shows damage since 0.3.0.
- **Fix:** The conversion of the state file records which requests are that old, and `LaneAttachment` marks their slots. A file that 0.3.0
  or 0.4.0 has already converted still needs a feed.
- **Test:** `ClientStartTest.answersARequestThatRelease2LeftInTheLane`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
