# The finality bound ran from `stage`, not from `publishNow`

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** FINALITY_DELAYED came 12 ms into a bound of 250 ms.
- **Cause:** The open result took the time of the saved request.
- **Fix:** It takes the time of the slot. Rewriting the saved request would break its check value in a crash.
- **Test:** `ClientNoticeTest.countsTheFinalityBoundFromPublishNow`.
- **Reproduction:** Not yet rerun.
