# Just after a sequencer stalled, `trades` omitted final trades and exited with 0

- **Found by:** an independent model tester of the client's fixes, on 138fdb5.
- **Symptom:** With an election timeout of 3 s and a stopped sequencer, six fills that a lane had been told were final were missing.
- **Cause:** `FeedQueries` took a recent heartbeat as proof that a replica knew the final step. A sequencer tells its lanes first.
- **Fix:** It no longer uses heartbeats. The third lowest flushed step of the replies bounds what was final at the call, and it asks again until a replica has that step as final, or the bound falls.
- **Cost:** On a busy venue a query takes about one finality delay, and at least 1 ms, longer.
- **Test:** `FeedQueriesTest.waitsForTheOutcomeOfStepsThatAQuorumHasFlushedAlthoughItHasASequencer`, which failed before the fix.
- **Reproduction:** The script passes with the fix.
