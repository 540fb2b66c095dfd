# A slow disk under the checkpoint could trigger cancel on disconnect in `TradingSession.open`

- **Found by:** an independent model tester of the trading session, by reading.
- **Cause:** `open` registers the firms, and then wrote its first checkpoint without heartbeats. The orders that the session took over could be canceled meanwhile.
- **Fix:** Another thread writes it, while `open` publishes heartbeats.
- **Test:** `ControlCommandsTest.sessionPublishesHeartbeatsWhileItsFirstCheckpointWaitsForTheDisk`, which fails without the heartbeats.
