# A mass cancel of 100,000 orders got `busy` without a fault

- **Found by:** a measurement of release 0.4.0.
- **Symptom:** One run of `gateway/interop/isolation` on a spinning cluster got it, and another never ended.
- **Cause:** Not established: no spinning cluster was available. A cancel had two ways to `busy`: a revocation, and 200 ms without an admission. The
  tool waited for 100,001 messages even after `busy`, which would explain the other run.
- **Fix:** A revoked cancel is offered again under its id, up to twice, if no later request of the firm was applied. A cancel waits at least 2 s. The
  tool stops at `busy`. Cost: while another host leads, a cancel's `busy` and the answers behind it take 2 s.
- **Test:** `RequestSchedulerTest.aCancelOutlastsAFailover` and `aRevokedCancelIsRepeatedTwiceUnlessALaterRequestWasApplied`. They were not run on the
  old code.
- **Reproduction:** Not rerun.
