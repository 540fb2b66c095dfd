# `status` reported an outage on slow links

- **Found by:** one run with round trips of 1.8 s. A model developer then reproduced two causes with a delaying proxy.
- **Symptom:** `status` exited with 3 while steps became final.
- **Cause:** The sequencer reported a stall after a second without finality, although `finality_bound_ms` was 2,000. And `status` counted a replica that had not answered it within a second as unable to vote.
- **Fix:** That second begins at the finality bound. If the unreachable replicas would complete a quorum, and no sequencer is known to lack one, `status` asks again with a timeout of 8 s. An explicit `--timeout-ms` is not extended.
- **Cost:** A stall shows one finality bound later. If no replica answers or refuses, `status` takes about 8 s longer on a host without a sequencer.
- **Test:** `LaneMonitorTest.aWaitWithinTheFinalityBoundIsNoStall`, which fails without the fix. `StatusEvaluatorTest.anOutageIsUnconfirmedIfOnlyTimeoutsIndicateIt` covers the condition of the second query. Both symptoms are gone on real processes.
