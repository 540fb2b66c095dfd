# An order for one settlement month or for a when-issued security was accepted

- **Found by:** an independent model tester of the FIX gateway, as a lead.
- **Symptom:** On real processes, orders with ContractSettlMonth(667) or SymbolSfx(65)=WI rested in the book, as in 0.4.0.
- **Cause:** The [list of fields that select a contract](order-instructions-ignored.md) lacked them. The first is like MaturityMonthYear, and the second means the terms of SettlType 7. Both of those are rejected.
- **Fix:** They are rejected in an order, a replacement and a mass cancel.
- **Not changed:** SecurityType=OPT and other suffixes, such as a share class. They can be true of the venue's one instrument, whose type the gateway does not know,
  and [engines send them to describe it](descriptive-tags-rejected.md). A false one is ignored too. An order that selects an option series has a maturity or a strike, and is rejected.
- **Test:** `FirmTest.anInstructionThatTheVenueLacksIsRejected`, whose two new cases failed before the fix, and `aFieldThatKeepsTheMeaningIsAccepted`.
