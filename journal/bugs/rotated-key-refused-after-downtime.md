# A server that was down during `rotate-key` refused its new key

- **Found by:** an independent model tester.
- **Symptom:** With the one file that the command named, the server exited, and blamed a damaged file or another cluster.
- **Cause:** A process checks its key against its host's member list before it can connect to a peer that has the new one.
- **Fix:** The command, the manual and both refusals name `members` as a file to copy. The process still does not fetch the list itself.
- **Cost:** The operator copies a second file.
- **Test:** `MemberListTest.refusalOfARotatedKeyBesideAnOldListNamesTheMembersFile`, which failed before the fix.
