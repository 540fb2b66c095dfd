# On evenly slow links, a gateway changed its replica for every order

- **Found by:** an independent model tester of the feed's fixes.
- **Symptom:** With a round trip of 0.13 to 0.45 s to all replicas, an answer took 0.7 to 2.5 s. At 1.2 s the gateway left its working connection, and answered nothing.
- **Cause:** `FeedStallDetector` waited 100 ms, whatever the link. Its next timeouts also interrupted the handshakes.
- **Fix:** Each timeout includes three of the feed's round trips, which a change of replica takes. The feed client measures them with each subscription and probe.
- **Cost:** One delayed link is left only [above a round trip of 0.5 s](delayed-feed-link-keeps-reader.md).
- **Test:** `FeedStallDetectorTest.eachTimeoutIncludesThreeRoundTrips`, which failed before the fix, and `DelayedLinkTest.measuresTheRoundTripOfASubscriptionAndOfAProbe`.
- **Reproduction:** With the fix, the script had no change of replica at any of its six delays, and each median was within 0.04 s of the links' own time.
