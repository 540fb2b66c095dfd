# `novara order` used the lanes of a removed sequencer

- **Found by:** an independent model tester.
- **Symptom:** On a host whose first sequencers had been removed, `order` timed out, although an added sequencer served there.
- **Cause:** It took the first lane directory of the cluster file that exists, and a removed server keeps its table.
- **Fix:** It omits the sequencers that the member list has removed.
- **Cost:** None.
- **Test:** `OrderCommandTest`.
