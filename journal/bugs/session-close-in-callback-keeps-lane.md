# After a refused `close` in a callback, a trading session never released its lane

- **Found by:** an independent model tester of the client's fixes, on 138fdb5.
- **Cause:** `TradingSession.close` marked the session as closed before its client refused the call.
- **Fix:** It checks first. Likewise, a `DepthBook` that its listener closes reports no further level, and its `poll` returns.
- **Test:** `ControlCommandsTest.sessionReleasesItsLaneAfterARefusedCloseInACallback` and `DepthBookTest.listenerThatClosesTheBookInARepeatGetsNoFurtherLevel`.
- **Reproduction:** The script passes with the fix.
