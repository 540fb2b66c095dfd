# The finality bound ran from `stage`, not from `publishNow`

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** FINALITY_DELAYED came 12 ms into a bound of 250 ms.
- **Cause:** The open result took the time of the saved request.
- **Fix:** It takes the time of the slot. Rewriting the saved request would break its check value in a crash.
- **Audit:** Its recorder also counted from the staging, and so reported a notice 75 µs late. It now records the time of `publishNow`.
- **Test:** `ClientNoticeTest.countsTheFinalityBoundFromPublishNow`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
