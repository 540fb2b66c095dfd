# A later FIX Logon of a firm with many binary orders canceled other firms' orders

- **Found by:** an independent model tester.
- **Symptom:** With 250,000 stored orders of a binary client, the Logon blocked its thread for 1.3-4.0 s on a loaded host, and with 1M for over 5 s. Another firm of that thread lost its orders by cancel on disconnect. With 1.5M, the Logon failed each time.
- **Cause:** [The earlier fix](logon-stores-all-foreign-orders-at-once.md) stored the orders in pages, but read and decoded all stored ones in one call. Its test had only a first Logon, which finds none.
- **Fix:** `ForeignOrderUpdate` also compares 1,024 orders in each duty cycle.
- **Cost:** None was measured. The replicas' answer is still put into one map in one call.
- **Test:** `LargeFirmTest.aLaterLogonComparesAnotherProgramsOrdersInPages`
