# Another program's sale was reported as a purchase of a pending FIX order

- **Found by:** an independent model tester of the FIX gateway.
- **Symptom:** `novara order` used the id of a stored request that was never applied. Its fill was reported on that order, with a negative LeavesQty.
- **Cause:** Events were looked up among all open orders, and a result matched a request whatever its flags.
- **Fix:** Events and foreign results concern accepted orders only. A result must have the request's flags, and for a replacement its change of
  quantity. A cancel or replacement of an order that was not applied names its own id, so it cannot hit the other program's order. A request that is
  equal in every field [still counts](equal-request-taken-for-own.md) as the gateway's.
- **Test:** `OrderIdentityTest.theStepsOfAnotherProgramWithTheSameIdsChangeNoPendingOrder` and `aReplacementIsNotAnotherProgramsChangeOfItsTarget`.
  They fail with the fix taken out.
- **Reproduction:** It passes.
