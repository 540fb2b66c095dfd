# A state file that root created was closed to the lane directory's owner

- **Found by:** a model developer, by reading; a test confirmed the owner.
- **Symptom:** After one client had run as root, the venue's user could not open that lane with the default state file until the next boot.
- **Cause:** The state file and its lock are readable by their creator alone. [An earlier fix](root-client-creates-lane-lock.md) covered only the lane's lock.
- **Fix:** Root gives each such file that it creates in the lane directory to that directory's owner, who can read every lane anyway. A state file elsewhere stays private, and one that root upgrades keeps its owner.
- **Test:** `LaneFilesTest.rootGivesItsFilesInTheLaneDirectoryToThatDirectorysOwner`, and `rootKeepsTheOwnerOfAStateFileThatItUpgrades`. Both need root, and failed before the fix.
- **Reproduction:** A client of another user, after one of root, got "permission denied" for the state file's lock. With the fix it opens the lane.
