# Suspected bugs of the clients that tests refuted

All were found by reading.

| Suspicion | Result | Test |
|---|---|---|
| A step with more records than the feed's ring stalls several subscribers | Twelve subscribers get every record once, from their first replica | `FeedReaderTest.deliversAStepThatExceedsTheRingToSubscribersOfDifferentPaces` |
| `getIncarnation` throws for an epoch that never became final | It looks up the generation, since [an earlier fix](incarnation-of-first-response.md) | `ClientIncarnationTest.openResultOfAnEpochThatTheClientNeverSawAsFinalIsRevokedAfterARestore` |
| Orders that find no slot ahead of a cancel time out unsent | That is the documented rule, because ids must increase. Each gets `onTimeout`. | `RequestRetrierTest.cancelPassesMoreBusyOrdersThanTheRingHoldsAndSparesOtherFirms` |
