# Open: a `FeedClient` that subscribes at a stored step misses an earlier restore

- **Found by:** a model developer, by reading.
- **Symptom:** It continues in the new history, without an exception.
- **Cause:** `subscribe` takes a bare number, and cannot tell a stored position from a reader that starts at the present.
- **Fix:** Not attempted: it needs a position with an incarnation in the API. A program can compare the incarnation in `onFinality`.
- **Test:** `FeedDivergenceTest.noticesARestoreBeforeAStoredPosition`, expected to fail.
- **Reproduction:** There is no script.
