# Order fields that the venue lacks were ignored

- **Found by:** an independent model tester of the clients.
- **Symptom:** Orders with a trading session, a peg, discretion, a foreign Currency, a QtyType or a MaturityMonthYear rested as plain limit orders. A market order's
  Price was no limit, and a mass cancel for a security type removed all orders.
- **Cause:** The gateway listed the unsupported tags. A longer list, the first attempt, still lacked those that describe another instrument.
- **Fix:** It lists every FIX 4.4 instruction that changes the price, quantity, time or terms, and the fields that select a contract. Currency is compared with the new
  `currency` of the cluster file, if that is set. A cancel passes whatever it states. The second attempt, a list of permitted tags, [rejected ordinary orders](descriptive-tags-rejected.md).
  A market order's Price is ignored again.
- **Test:** `FirmTest.anInstructionThatTheVenueLacksIsRejected` and `aReplacementForAnotherInstrumentIsRejectedButACancelIsNot`. They failed before the fix.
- **Reproduction:** It passed with the second attempt, and was not rerun.
