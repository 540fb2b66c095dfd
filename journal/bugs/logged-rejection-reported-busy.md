# After a move, logged rejections were answered BUSY

- **Found by:** an independent model tester that reproduced the known issues.
- **Symptom:** Six requests that the log held as `rate_limit` got BUSY.
- **Cause:** Such a step named neither its lane nor its request.
- **Fix:** Its id holds a `RejectionTag`: the lane and a 32-bit hash. Blocks already store that field, and the book ignores it, so no format
  changes. Only the new feed filter 4 shows it, which a client uses while it has unanswered requests. It costs about 5 bytes of log for each
  such rejection, and such a recovery needs replicas of 0.5.0.
- **Test:** `ClientRestartTest.resolvesARejectionThatTheLogHoldsWithoutItsFirmAfterAMove`,
  `FeedReaderTest.showsTheTagOfARejectionOnlyToItsLaneAndOnRequest`.
  Both were seen to fail without the fix.
- **Reproduction:** The script passes with the fix.
- **Remote clients:** A gateway could not tell whose a tag is, and sending a lane's tags to each of its firms would disclose their rejections. On a network lane the tag now has the firm too, which takes two more bytes. The replay has it in a new message,
  which older clients skip. A local lane's tag is unchanged, because their clients compare all its bits.
  `ReplayFaultTest.rejectionWhoseResponseIsLostIsNotBusy` and `FeedReaderTest.showsARejectionOfANetworkLaneToAGatewayButNotToItsFirm` cover it.
