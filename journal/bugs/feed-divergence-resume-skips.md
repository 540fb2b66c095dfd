# After a restore, a `FeedClient` that was behind was told to skip steps

- **Found by:** an independent model tester of the client library.
- **Symptom:** The complete step was 63,426, and the exception said to resume from 300,007.
- **Cause:** The last common step came from the epochs alone.
- **Fix:** It is limited to the complete step. The same client can also subscribe again from there; it used to throw for good.
- **Test:** `FeedDivergenceTest.lastCommonStepOfAReaderThatIsBehindIsItsCompleteStep`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
