# A maker that was being filled never finished its bind

- **Found by:** an independent model tester.
- **Symptom:** A remote client with many fills during its replay was unbound with `EVENTS_LOST`, again and again.
- **Cause:** The gateway holds at most 1 MiB of live events during a replay. The overflow ended the replay, and the next one started from the same snapshot.
- **Fix:** At the limit, the gateway drops the held events and extends the running replay through their last step. `Bound` then names that step, which is final and of the same epoch. If the replay has just ended, a second one continues it.
- **Rejected fix:** To finish the replay and then unbind keeps the progress, but the next bind again needs a pass from a snapshot, during which the events overflow again.
- **Cost:** None. The messages are unchanged.
- **Test:** `ReplayFaultTest.makerThatIsBeingFilledFinishesItsBind`, which also compares the callbacks with the log.
