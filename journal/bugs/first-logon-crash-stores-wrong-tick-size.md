# A crash in a firm's first Logon gave its orders the tick size 1

- **Found by:** an independent model tester.
- **Symptom:** With `tick_size` 0.01, a drop copy reported a trade at 10.01 as 1001.
- **Cause:** The first commit had no tick size, and the next owner took that for a store of version 1, whose size is 1.
- **Fix:** A firm without state stores the configured size in its first commit.
- **Cost:** None.
- **Test:** `TickSizeChangeTest.aGatewayThatIsLostInTheFirstLogonHasStoredItsTickSize`.
