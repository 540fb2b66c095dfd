# A gateway stayed with a slow replica

- **Found by:** an independent model tester, on a sleeping cluster with four CPUs and 700,000 requests/s on the lanes.
- **Symptom:** The replica that a gateway read ran for 2 ms after each pause of 40 ms. FIX orders waited up to 9 s, while the lanes traded as before. The same fault on another replica delayed them by at most 0.4 s.
- **Cause:** `FeedStallDetector` restarts its timeout at any progress, and a feed alone cannot tell a slow replica from a replay. [Admission](../applier-lag.md) does not bound this lag, because it leaves a third of the median speed, and omits steps that the replica has not flushed.
- **Fix:** `ReplicaLagMonitor` asks all replicas for their applied step every 100 ms. A feed moves to the most advanced one if its own still lacks a step 150 ms after another has reported it. If the move needs a replay, the limit is 5 s.
- **Rejected:** A timeout that progress does not restart discards replays, and leaves replicas that are all equally slow. A second subscription that races the first would start a replay on a healthy replica whenever the gateway itself is slow.
- **Wrong guess:** That 5 s also suffice inside a long step. In a close of 25 s, a feed left a replica that was about to end it, and had to wait for a replay of the whole step. The other replica must now have been three times as fast.
- **Result:** With pauses of 20 ms, which had delayed FIX orders by up to 4.6 s, the slowest took 0.95 s in the first second, and 0.12 s in the next 14.
- **Cost:** Two threads in each gateway, each with ten status requests a second to each replica while a feed is open.
- **Test:** `ReplicaSelectorTest`.
- **Long steps:** A model suspected that one long step misleads the selector, because it counts steps. It judges a lag by time, and uses the count only to estimate whether a move needs a replay. From reading, that estimate is too low in one case: the feed has not yet reached a long step that another replica has completed 150 ms ago. The feed then moves without waiting for 5 s, and pays for a replay, but it does leave a replica that is behind by that whole step. In a close of 4.1M orders on four CPUs, no feed moved. Nothing was changed.
