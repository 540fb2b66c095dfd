# A restored copy of the gateway reported a fill again

- **Found by:** an independent model tester of the known issues.
- **Symptom:** After a reboot and a restore of its directory, the gateway sent a fill a second time, with PossResend and the same ExecID.
- **Cause:** Only a start and requests logged a marker, so a maker's fills left no trace of the later store.
- **Fix:** Reported fills and removals also log one, at once and then at most each second. Cost: up to one rejected step a second for each lane. A
  window remains: the last second before the crash, and the time in which another host leads, where markers would only move the lead. Closing it needs
  a final marker before each report, which stops all reports while another host leads. Such a repeat has PossResend and its ExecID.
- **Test:** `GatewayRestartTest.theLogExposesACopyThatLacksOnlyAFill`. It fails with the fix taken out.
- **Reproduction:** It passes. Its control, without the copy, now fails: that firm never confirms the fill and then resets, so it gets the
  [flagged repeat](sequence-reset-loses-fill.md).
- **Still open:** `GatewayRestartTest.anOldCopyRepeatsNoFillThatWasReportedWithoutASequencer` is expected to fail. After the restore, the host
  is the same whether or not the report was sent, and a firm that resets tells nothing. Only the log can differ, and a gateway cannot write to it while
  its host does not lead. So it must either withhold fills then, or repeat them with PossResend, which firms handle after each reset too.
