# A pruned step got no certificate

- **Found by:** an independent model tester that reproduced known limits.
- **Symptom:** `certificate` said that the step was not in the archive, although all five had it.
- **Cause:** Votes read only the log.
- **Fix:** They read the archive too, and sign only a block of the replica's own history. A certificate still does not cover the result.
- **Test:** `FeedSubscriptionTest.prunedStepsGetCertificates`. It fails with the fix taken out.
- **Reproduction:** The script passes on 7f092c2.
- **Still open:** A certificate does not cover the request's result. That needs a new statement format, and a replay of the log for each certificate; it was not attempted.
  `FeedCommandsTest.certificateShowsThatItsOrderWasRejected` is expected to fail.
