# A grant opened its lane to whoever had the old user id

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** On a replacement host whose users had other ids, another firm's user sent orders on the lane.
- **Cause:** Each start applied the stored id without resolving the stored name.
- **Fix:** If the name does not have that id, the lane stays closed and the log says why. If it has another id, the old one also loses its access to the lane's key.
  The grant does not follow the name, because the old id's user may have read that key: `lane revoke` replaces it.
- **Cost:** One lookup of a user for each grant at a start. While a directory service is down, a new lane directory stays closed to its users.
- **Test:** `LaneFileReplacementTest.grantIsNotRestoredForAnIdThatItsUserNoLongerHas`. It failed before the fix.
