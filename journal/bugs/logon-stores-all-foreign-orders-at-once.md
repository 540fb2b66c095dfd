# A FIX Logon stored all orders of the firm's binary client in one commit

- **Found by:** a measurement of a gateway's heap, after a suspicion of an independent model tester.
- **Symptom:** A firm with 500,000 resting orders from a binary client logged on through FIX. The session thread was blocked for over 10 s, so its other firms were refused. The gateway then ran out of its heap of 600 MB.
- **Cause:** The owner copies those orders into the firm's state, and did so in one commit, which it encoded, and every gateway decoded, in one call.
- **Fix:** Each commit takes 1,024 of them. An owner that follows a lost one asks the replicas again, and stores only the difference.
- **Result:** Four such firms logged on with that heap, in 4 s each, and no thread was reported as blocked.
- **Cost:** None. The comparison with the stored orders stayed one call, which was [another bug](second-logon-blocks-session-thread.md).
- **Test:** `LargeFirmTest.aLogonStoresAnotherProgramsOrdersInPages`.
