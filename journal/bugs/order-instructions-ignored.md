# Order fields that the venue lacks were ignored

- **Found by:** an independent model tester of the clients.
- **Symptom:** Orders with a trading session, a peg, discretion, a foreign Currency, a QtyType or a MaturityMonthYear rested as plain limit orders. A market order's
  Price was no limit, and a mass cancel for a security type removed all orders.
- **Cause:** The gateway listed the unsupported tags. A longer list, the first attempt, still lacked those that describe another instrument.
- **Fix:** It lists the permitted tags. Currency is compared with the new `currency` of the cluster file. A cancel passes whatever it states. Cost: a firm that
  sends Currency needs that key, and one that sends SecurityType or other attributes must omit them.
- **Test:** `FirmTest.anInstructionThatTheVenueLacksIsRejected` and `aReplacementForAnotherInstrumentIsRejectedButACancelIsNot`. They failed before the fix.
- **Reproduction:** It passes.
