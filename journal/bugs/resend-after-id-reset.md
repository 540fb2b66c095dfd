# A request that is resent after `firm reset-ids` is applied again (open)

**Found by** reading.

**Cause.** The command exists to let a firm use its ids again. A resent request and a new one with the same id and fields are the same bytes, so the venue cannot tell them apart
unless each request also names its reset, which existing clients do not. The client library resends only after BUSY.

**Test.** `VenueControlsTest.requestThatIsResentAfterAResetOfIdsIsNotAppliedAgain`, expected to fail.
