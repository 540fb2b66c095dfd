# A second `open` with the same options had a dead feed

- **Found by:** an independent model tester of the client library.
- **Symptom:** Every poll threw `ClosedSelectorException` once the feed was needed.
- **Cause:** A failed `open`, like `close`, closes the feed.
- **Fix:** A closed feed creates a new client at its next subscription. Leaving it open would leak a selector in each program that retries
  with a new feed.
- **Test:** `LaneFilesTest.feedOfAFailedOpenServesTheNextClient`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
