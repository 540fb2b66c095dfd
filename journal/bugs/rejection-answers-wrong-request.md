# A logged rejection answers the wrong one of two requests with one id (open)

- **Found by:** an independent model tester, from reading. The test confirms it for a remote client. A lane client's recovery has the same comparison.
- **Symptom:** Two unanswered requests differ only in their price or quantity. The first got BUSY and the second `rate_limit`, and both responses are lost in a failure. The client then reports `rate_limit` for the first, and BUSY for the second. Neither was applied, and neither has used its id.
- **Cause:** The [tag](logged-rejection-reported-busy.md) hashes the firm, the type, the flags and the two ids. The client gives it to the oldest request that matches. No applied request can get a wrong answer that way, because the oldest match leaves every later request for the later steps.
- **Why no client can tell:** The log and the client's state are the same whichever of the two was rejected, so the order of the steps does not help.
- **Options:** The hash can include the price and the quantity. That changes what the log stores, and the lane libraries of release 0.6.0 would then miss every tag, so it is for the next protocol version. A client could also refuse the second offer until the first is answered, but that would refuse requests that the venue accepts, and add a check to each offer. Neither was built.
- **Test:** `ReplayFaultTest.rejectionAnswersTheSecondOfTwoUnansweredRequestsWithOneId` is expected to fail.
