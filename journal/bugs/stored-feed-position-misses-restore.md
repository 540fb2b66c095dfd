# A `FeedClient` that subscribed at a stored step missed an earlier restore

- **Found by:** a model developer, by reading.
- **Symptom:** It continued in the new history, without an exception.
- **Cause:** `subscribe` took a bare number, which does not say in which incarnation the program saw the earlier steps.
- **Fix:** As for a lane client's resume step, `StartCheck` refuses an incarnation that begins below a bare step, unless the client has already received it.
  `subscribe` also takes the incarnation, which `getIncarnation` gives, or `ANY_INCARNATION`. The commands, the depth book, the gateway and the lane client pass the latter: they start at the present, or check the history themselves.
- **Cost:** On a venue that had a restore, a program that subscribes at a later bare step must add the argument.
- **Test:** `FeedDivergenceTest.noticesARestoreBeforeAStoredPosition`, which was expected to fail before, and three more cases.
- **Reproduction:** There was no script.
