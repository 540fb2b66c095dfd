# Damage in a final block emptied a replica if its flush group ended with a block that was not final

- **Found by:** an independent model tester.
- **Cause:** After a defect, the scan of a start went on at the next group, and counted the rest of the damaged group as lost. If that included a block that was not recorded as final, the replica cut its log and gave up its vote.
- **Fix:** The scan continues at the next intact block of the same group, as a reader already did. The log's last group is exempt, because it can be torn.
- **Cost:** None without damage.
- **Test:** `GroupDamageTest.damageToAFinalBlockKeepsTheLaterBlocksOfItsGroupThatAreNotFinal` damages each sector of such a group. It failed before the fix.
