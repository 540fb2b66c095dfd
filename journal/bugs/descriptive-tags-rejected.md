# Orders that 0.4.0 accepted were rejected for descriptive fields

- **Found by:** a model, by reading the [fix of ignored instructions](order-instructions-ignored.md).
- **Symptom:** An order with tag 12, 15, 65, 75, 106, 167, 207, 460 or 461, or a market order with a Price, got `unsupported`.
- **Cause:** The gateway rejected every tag that a short list lacked, and any Currency unless the cluster file stated one.
- **Fix:** It lists the instructions that it cannot follow, as 0.4.0 did. Dictionary validation bounds the other fields. OrdType alone decides whether an order has a limit,
  and the session decides its destination. A mass cancel may describe the instrument that it names. Cost: beyond 0.4.0's list, the gateway still rejects trading sessions,
  peg, discretion and strategy parameters, settlement terms, stipulations, a quantity in contracts, a locate or forex request, and a contract's maturity, option type or strike.
- **Test:** `FirmTest.aFieldThatKeepsTheMeaningIsAccepted`, `anyCurrencyIsAcceptedIfTheClusterFileStatesNone` and `aReplacementAndAMassCancelMayDescribeTheInstrument`. They failed before the fix.
