# A remote session was settled while its tracker had a provisional fill

- **Found by:** An independent model tester.
- **Symptom:** `isSettled()` was true inside `onEvent`, and after that callback had thrown.
- **Cause:** The event became open only after its callback had returned.
- **Fix:** It counts as open from before its callback.
- **Cost:** Two stores for each event.
- **Test:** `RemoteResumeTest.eventIsOpenDuringItsCallbackAndAfterThatHasThrown`.
