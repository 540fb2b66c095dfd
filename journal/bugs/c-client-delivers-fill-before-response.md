# The C library delivered a fill before its order's response

- **Found by:** An independent model tester.
- **Symptom:** On a sleeping cluster, over 90% of the taker fills preceded their first response.
- **Cause:** `novara_poll_event` ignored the unanswered requests.
- **Fix:** An event waits for the responses of the requests that were published before it was first read, unless a response of its step or a later one has been delivered.
- **Cost:** On a host without any responder, the events behind an unanswered request wait until one runs.
- **Test:** `CLibraryTest.holdsAnEventUntilTheEarlierRequestsAreAnswered`.
