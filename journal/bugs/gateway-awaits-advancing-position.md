# A gateway whose feed lagged could leave a stored request unanswered while another host led

- **Found by:** a model, by reading the gateway's timeouts. It was not reproduced on real processes.
- **Symptom:** After a restart, a request that was not applied gets no `busy` while the other host logs steps and the feed is later than the replicas' answers.
- **Cause:** The lane waited for its feed to pass the replicas' flushed step, but replaced that step with a newer one every second. After a query of over 1 s, it compared them only once.
- **Fix:** `RemotePositionPoller` keeps the result with the lowest step.
- **Test:** `RemotePositionPollerTest`, with a manual clock.
