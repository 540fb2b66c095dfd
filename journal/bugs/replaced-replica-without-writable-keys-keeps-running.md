# A replaced replica that could not store the list kept running

- **Found by:** an independent model tester, by reading.
- **Symptom:** It stayed synced for clients that lacked the list.
- **Cause:** A replica adopted no list that it could not store.
- **Fix:** It adopts the list of its own replacement in any case, and stops.
- **Cost:** None.
- **Test:** `MemberListTest.replacedReplicaStopsAlthoughItCannotStoreTheList`.
