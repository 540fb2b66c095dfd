# A result that waited behind its events got no delay notice

- **Found by:** an independent model tester that checked recorded histories.
- **Symptom:** `onFinal` came after six bounds, with no notice before.
- **Cause:** A final result counted as delayed only in a poll without callbacks.
- **Fix:** It counts unless the poll has reached its limit of outcomes, which a notice could not pass either.
- **Test:** `ClientNoticeTest.reportsTheDelayOfAFinalResultThatWaitsBehindItsEvents`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
