# An order was rejected if tag 7003 followed a repeating group

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** It got "Tag not defined for this message type".
- **Cause:** The parser ends a group only at a tag that its dictionary gives the message.
- **Fix:** The parsing dictionary has 7003 in orders and replacements, and 7001 and 7002 in the Logon.
- **Test:** `FirmTest.selfTradePreventionMayFollowARepeatingGroup`. It fails with the fix taken out.
- **Reproduction:** It passes.
