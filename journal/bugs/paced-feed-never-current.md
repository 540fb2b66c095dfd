# `isCurrent()` stays false for a reader with one large read in each poll (open)

**Found by** an independent model tester of the client library's fixes, on a07cbe2.

**How it shows.** At 5,000 steps/s and one poll every 200 ms, no poll was current, although the reader kept up.

**Cause.** The fix f7f06e8 takes only a read of at most 16 KiB as proof of an empty socket. It stays, because the bug that it fixed called old data current.

**Fix.** Not tried yet. `Network.poll` could say whether its read filled the buffer.

**Test.** `FeedReaderTest.isCurrentIfEachPollDeliversAllOfALargeBatch`, expected to fail.
