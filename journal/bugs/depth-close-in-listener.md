# Closing a `DepthBook` in its listener made `poll` throw

**Found by** an independent model tester of the client library's fixes, on 94c4053.

**How it showed.** A program that worked with 0.4.0 got "the feed client is closed".

**Cause.** `poll` had begun to repeat its read while there was work, and a closed client to throw.

**Fix.** The loop ends when the client is closed. It costs nothing.

**Test.** `DepthBookTest.listenerMayCloseTheBook`, which fails without the fix.

The reproduction passed on fdee6f3.
