# An older `members` file made a replica forget a replacement

- **Found by:** a review of the design.
- **Symptom:** The replica looked like one that had never confirmed, so the replaced one could complete a quorum.
- **Cause:** Only the key directory held the list.
- **Fix:** A replica keeps a second copy in its own directory, and restores the list from it at a start.
- **Cost:** One small file, written in the background.
- **Test:** `MemberListTest.replicaKeepsAConfirmedListThatAnOlderFileOverwrites`.
