# A sequencer that was elected again restarted a dead firm's timeout

- **Found by:** an independent model tester of the core.
- **Symptom:** A firm registered again just after three replicas had stopped, and was killed. When the same sequencer won the next epoch, the overdue cancel waited for another whole timeout of 10 s.
- **Cause:** Since 27772a3a, a registration step counts as a poll once it is final. The sequencer forgot at the end of an epoch which steps it had submitted, and took its own for a new poll.
- **Fix:** It keeps each firm's last epoch of submission, and ignores a step that the final history assigns to that epoch. Another sequencer's step with the same number still counts.
- **Cost:** Four bytes per firm, and a binary search per registration.
- **Test:** `DisconnectMonitorTest.registrationThatIsFinalAfterItsEpochRestartsTheTimeoutOnlyIfForeign`, which fails without the fix.
- **Reproduction:** On real processes, the cancel came 0.8 s after service resumed, instead of 10.5 s.
