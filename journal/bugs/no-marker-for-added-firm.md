# A lane whose firms all came from `firm add` logged no marker

- **Found by:** an independent model tester of the FIX gateway's fixes.
- **Symptom:** The gateway served from an old copy of its directory.
- **Cause:** Since the [marker takes no token](marker-uses-rate-token.md), it was offered only under the lane's first firm of the cluster file.
- **Fix:** Without one, it uses the first firm that has had a result.
- **Test:** `GatewayRestartTest.aMarkerFollowsTheLastOrder`, whose lane has only an added firm. It fails with the fix taken out.
- **Reproduction:** It passes.
