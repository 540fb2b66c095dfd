# A rebuild of the book started the timeout of cancel on disconnect again

- **Found by:** an independent model tester of the feeds.
- **Symptom:** A leader was cut off for 1 s, rebuilt its book, and led again. A killed client's orders were canceled after 17 s, with a timeout of 12 s.
- **Cause:** A firm without a registration has no silence, and the book had none until its replay reached that step.
- **Fix:** While the book is before a final step that it had already applied, the firms that were registered before count as registered.
- **Cost:** A standby's replication thread reads two more shared words in each duty cycle, and scans all firm numbers during a rebuild.
- **What remains, by reading:** If the discarded steps hold the firm's cancel, this sequencer's count has already ended. The cancel is then late if the lead returns before another sequencer logs it.
- **Test:** `DisconnectRebuildTest`, seen to fail before the fix. The reproduction passes.
