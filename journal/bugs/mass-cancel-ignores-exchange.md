# A mass cancel for the instruments of another exchange canceled all orders

- **Found by:** a model, by reading.
- **Symptom:** On real processes, MassCancelRequestType(530)=7 with SecurityExchange(207)=XNYS and no Symbol canceled the firm's order. The manual says that a restriction is rejected.
- **Cause:** Only three fields counted as a selection of instruments. Issuer, CountryOfIssue and the other attributes were ignored too.
- **Fix:** Without Symbol or SecurityID, every attribute of an instrument is rejected. The gateway knows no exchange code, so that includes the venue's own, which 0.4.0 ignored.
  With the gateway's Symbol, the attributes [describe it](descriptive-tags-rejected.md), as they do in an order: a mass cancel must reach the orders that were entered with the same fields.
- **Test:** `FirmTest.aMassCancelThatSelectsInstrumentsByAnAttributeIsRejected`, which failed before the fix.
