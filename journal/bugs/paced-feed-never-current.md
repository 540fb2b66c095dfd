# `isCurrent()` stayed false for a reader with one large read in each poll

- **Found by:** an independent model tester of the client library's fixes, on a07cbe2.
- **Symptom:** At 5,000 steps/s and one poll every 200 ms, no poll was current, although the reader kept up. Reading showed the converse too: behind a slow link, old data was current.
- **Cause:** A read of at most 16 KiB, and only such a read, counted as proof that no older message was waiting.
- **Fix:** The client sends STATUS on the subscription's connection, and dates each FINALITY by the request whose response precedes it.
- **Rejected:** Asking whether a read filled its buffer. That does not show the backlog of the sender or the link.
- **Cost:** Up to four STATUS queries a second for each subscription.
- **Test:** `FeedReaderTest.isCurrentIfEachPollDeliversAllOfALargeBatch` and `SlowLinkTest.isNotCurrentWhileABacklogOfHeartbeatsArrivesInSmallReads`, which both failed before the fix.
- **Reproduction:** Of 57 paced polls, none was current before the fix and 45 after it. Behind 2 Mbit/s, a current reader was up to 4.4 s behind before, and 0.9 s after.
