# A repeated rotation took a replacement back

- **Found by:** an independent model tester.
- **Symptom:** The repetition of an interrupted `member rotate-key operator` stopped a replica that another host had replaced meanwhile.
- **Cause:** It sent its own list before it merged, and a later operator key always won.
- **Fix:** A command first merges the servers' lists. It accepts those of the former key until a quorum has the rotation.
- **Cost:** None on the serving path.
- **Test:** `MemberListTest.laterOperatorKeyTakesNoChangeBackAndItsRepetitionMergesThem` and `MemberSimulationTest`.
