# Order instructions that the venue lacks were ignored

- **Found by:** an independent model tester of the clients.
- **Symptom:** Orders for a trading session, with a participation rate, a peg or discretion rested as plain limit orders, and a mass cancel for a
  security type removed all orders.
- **Cause:** The lists of unsupported tags were incomplete.
- **Fix:** Those tags and settlement terms are rejected. Descriptive fields such as Currency stay ignored, as the manual now says: stock clients send
  them, and the venue has no value to compare.
- **Test:** `FirmTest.anInstructionThatTheVenueLacksIsRejected` and `aMassCancelOfAClassOfInstrumentsIsRejected`. They fail with the fix taken out.
- **Reproduction:** It still lists the descriptive fields.
- **Still open:** `FirmTest.anOrderInAnotherCurrencyIsRejected` is expected to fail.
