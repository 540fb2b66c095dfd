# A submitted cancel could be BUSY after each delay of its back-off

- **Found by:** a model developer, who measured it for the gateway (`mass-cancel-busy.md`), by reading `RequestRetrier`.
- **Cause:** After a delay of over 1 ms, a mass cancel's code is cold and can miss a round of 5 µs. Each further attempt came after such a delay.
- **Fix:** A cancel that gets BUSY is repeated once at once, before the next delay.
- **Cost:** Twice the attempts for a cancel during an outage.
- **Test:** `RequestRetrierTest.repeatsACancelAtOnceAfterEachDelayedAttempt`, which fails without the fix. It was not reproduced with a trading session on real processes.
