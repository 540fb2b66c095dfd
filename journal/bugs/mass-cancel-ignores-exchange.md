# A cancel of all orders was rejected for a field that selects nothing

- **Found by:** a model, by reading the fix of another model's find.
- **Symptom:** MassCancelRequestType(530)=7 with SecurityExchange, SecurityDesc, Issuer, ContractMultiplier or an empty group got `unsupported`, and the orders stayed. 0.4.0 canceled them.
  Both builds were compared on real processes, with 36 combinations of fields. Account, Parties and unknown user-defined tags are not fields of this message, and get a session-level Reject from both.
- **Cause:** The first find was that 530=7 with SecurityExchange(207)=XNYS canceled all orders. Its fix, 589c5605, was a list of permitted tags, which had [failed before](descriptive-tags-rejected.md).
  That find was wrong: in FIX 4.4, tag 530 states the criterion, and none is an exchange, an issuer or a country. The gateway also cannot tell its own exchange from another.
- **Fix:** It rejects only the fields by which FIX 4.4 selects orders: a side, a trading session, an underlying, a contract, and without the Symbol an alternative id, Product, CFICode or SecurityType.
  0.4.0 ignored the last five. With type 7 they contradict the request, which the firm repeats without them.
- **Second find:** An independent model tester of that fix found that an empty group was still rejected, because QuickFIX/J's `hasGroup` is true for one that it has validated. The test now validates its messages too.
- **Test:** `FirmTest.aCancelOfAllOrdersIgnoresFieldsThatAreNoCriteria`, which failed before the fix, and `aMassCancelWithACriterionThatTheGatewayCannotEvaluateIsRejected`.
