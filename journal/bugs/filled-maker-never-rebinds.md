# A maker that is being filled never finishes its bind (open)

- **Found by:** an independent model tester.
- **Symptom:** A remote client with many fills during its replay is unbound with `EVENTS_LOST`, again and again.
- **Cause, from reading:** The gateway queues at most 1 MiB of live events during a replay. The overflow ends the replay, and the next one starts from the same snapshot.
- **Option, not yet tried:** Discard the queued events, and extend the replay to a later final step.
- **Test:** `ReplayFaultTest.makerThatIsBeingFilledFinishesItsBind` is expected to fail.
