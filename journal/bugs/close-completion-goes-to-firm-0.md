# The completion of a close went to firm 0

**Found by** an independent model tester of unproven suspicions, on 4f839d1.

**How it showed.** After `novara close`, the lane client of firm 0 got a `COMPLETE` event with id 0, and other keys saw a `pending` step without a completion.

**Cause.** The completion named the step's firm field, which is 0 in a close. The audit's reference expected the same.

**Fix.** It names `EventBatch.NO_FIRM`. No lane gets it, and a feed sends it to each subscriber that gets the step. The audit now expects that.

**Cost.** The operator's feed shows the taker firm 65535 in place of 0 in that record. Events are not stored, so no format changes.

**Test.** `FeedIsolationTest.completionOfACloseIsShownWithItsStepAndNamesNoFirm` and `EventPublisherTest.publishesTheCompletionOfACloseToNoLane`, which
both failed before the fix. The reproduction passed on 90f9340.
