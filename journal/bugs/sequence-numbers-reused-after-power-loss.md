# Sequence numbers were reused after a power loss

- **Found by:** an independent model tester that followed up leads from reading the code.
- **Symptom:** The numbers 2 to 4 named the responses to three orders before the loss, and to three others after it.
- **Cause:** The client continued from the cursors of an old state file. The replay counts neither lost requests nor revoked events.
- **Fix:** After a boot, `ClientState` raises a floor by 2^36 and flushes it. Requests continue there once the old ones are answered; events
  at the next epoch, gap or resume, so that repeated fills keep their numbers. That needs a file of the last epoch, so a named state file is
  flushed by `open` and at each new epoch: one `msync` in a poll after a failover.
- **Closed files:** A first version also skipped at every plain move. `close` now flushes and marks the file, and a marked file skips only
  with a resume step, or if the replay shows that it is an old copy.
- **Simulator:** It caught a first version that skipped the responses of an interrupted poll.
  Its history required consecutive numbers across a boot. It now requires that of their low 36 bits, and that the full numbers ascend.
- **Test:** `ClientStartTest.noSequenceNumberNamesTwoThingsAfterAPowerLoss`.
  Seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
