# A lane's user could stall every lane's rounds for ever, by damaging its files slowly

**Found by** reading, when the repair of lane files was designed.

**How it showed.** Not reproduced as a delay. Each repair stalls the round thread, and a lane was detached only above 16 modifications in 10 s, for 5 s.
That allowed 138,000 modifications a day.

**Cause.** Both limits forgot the past within seconds.

**Fix.** `DamageLimit` keeps the count until an hour passes without damage, and doubles the quiet time with each detachment, up to 43 minutes. A day
now has fewer than 800. The cost: a lane whose program damages it in several episodes waits longer, unless the operator grants it again.

**What remains.** Each of those stalls makes other lanes' requests BUSY for up to milliseconds; the guards map no lane, so the answers are on time. The first fault cannot be
avoided while a client can truncate a file that the round reads. [truncated-lane-files.md](../truncated-lane-files.md) has the options.

**Test.** `DamageLimitTest`. The class is new, so the test did not run against the old rule. `DamagedLaneFileTest` covers the detachment on real processes.
