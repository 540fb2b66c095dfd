# A client that resumed on a host without a sequencer got no fills

- **Found by:** an independent model tester of the clients, in 2 of 2 runs.
- **Symptom:** Another host led, and a `TradingSession` was restarted on its checkpoint. It got no fill and no error until a sequencer ran on its host again. Nothing was lost.
- **Cause:** A replay starts only from the running venue's position, and only a local seat could confirm that.
- **Fix:** A feed that is current confirms it too. `CONNECTED` still needs a seat.
- **Cost:** One comparison in a poll that reads the feed.
- **Test:** `ClientStartTest.resumeOnAHostWithoutASequencerGetsRevocationsAndFillsFromTheFeed`, which got no callback before the fix. The tester's script passes with it.
