# A FIX day order of release 0.2.0 traded after the close

- **Found by:** an independent model tester of the known issues.
- **Symptom:** The upgraded gateway was down from before `close` until after `resume`.
- **Cause:** Only the gateway knew that these were day orders, and it canceled them itself.
- **Fix:** A `reduce` of 0 with `keep_quantity` sets or clears its target's day flag; older logs hold such a request only as `invalid_flags`. The
  gateway sends one for each such order at its start, and after a replacement that states a TimeInForce. A cancel at the upgrade would lose every
  order, and a new entry its priority. Cost: one step for each order, once, and one comparison in the book's general path. A close and a `resume`
  before the new gateway's first start remain uncovered.
- **Test:** `GatewayRestartTest.upgradedOrdersExpireAtACloseWithoutTheGateway`, `StoreTest.theDayFlagOfAnOrderOfVersion1FollowsItsTimeInForce`, and
  `VenueControlsTest` for the step and its rollback. They fail with the fix taken out.
- **Reproduction:** It passes.
- **Still open:** `GatewayRestartTest.anUpgradedOrderDoesNotOutliveACloseAndAResumeBeforeTheFirstStart` is expected to fail, and so is
  `anUpgradedGoodTillCancelOrderOutlivesAClose`. Release 0.2.0 read TimeInForce only to choose the order type, and put it neither into its store, its reports nor the log. Day
  and good-till-cancel orders are therefore equal in all stored data, and in the book they also equal those of lane clients, which no close may remove.
- **Why no fix is possible:** The two tests, now in `UpgradedOrdersTest`, build the same log and the same store, and then close. One needs the order to be gone, and the other needs it to rest, so no program passes both. In the source of release 0.2.0, only
  `CommandParser` names TimeInForce. With day as the default, the `resume` remains: the test enters its order through a binary client, so the servers have exactly the state of a binary order that must outlive the close. Only the disk of a stopped gateway
  tells them apart. `resume` would have to refuse while any gateway is down, which would let one lost host keep every venue closed.
