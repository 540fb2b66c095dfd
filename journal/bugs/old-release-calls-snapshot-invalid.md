# Release 0.6.0 called an intact snapshot of version 2 invalid

- **Found by:** an independent model tester.
- **Symptom:** After `upgrade finish` and a snapshot, a replica of 0.6.0 stopped with "invalid book snapshot: control word 32780 has the value 8". The manual promises that it asks for the newer release.
- **Cause:** The control words are stored by index, and two words of version 2 have lower indexes than the version itself.
- **Fix:** The version's word comes first. A reader accepts it there or in its order, so earlier snapshots open unchanged.
- **Test:** `VenueControlsTest.aSnapshotHasTheVersionBeforeAnyWordThatAnOlderReleaseWouldReject`.
