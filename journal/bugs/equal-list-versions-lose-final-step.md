# Two member lists had one version

- **Found by:** an independent model tester.
- **Symptom:** After one command on a fast clock, a replacement ended although only one replica had its list. The former replica then finalized a second history.
- **Cause:** Two hosts both signed the last version plus 1, and equal versions counted as equal lists.
- **Fix:** Lists are compared by their bytes, and versions have [rounds](../member-list-rounds.md).
- **Cost:** Each command publishes one more list.
- **Test:** `MemberListTest.replacementsWithOneVersionDifferAndTheirMergeHasAHigherId` and `MemberSimulationTest`, whose first version failed on the former code.
