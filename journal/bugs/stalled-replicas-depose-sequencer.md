# Starved processes made a standby depose a running sequencer

- **Finder:** the project's benchmarks, which revoked up to 100,462 results without a fault.
- **Effect:** On four CPUs with a timeout of 50 ms, stopping all replicas for 0.2 or 1.3 s and resuming them in turn revoked 2,745 results. Starving them together with the sequencers' JVM helper threads revoked 7,168. The standby started each election.
- **Causes:**
  1. Without three present replicas the leader sends no heartbeats, and after 20 timeouts it reconnects. Replicas that resume then give pre-votes, and the standby raced the leader for them.
  2. A sequencer's unpinned JVM threads share the replicas' CPUs. While one waits for a CPU, the replication thread can wait for its lock or for a safepoint. A standby took two sleeping threads for a frozen process after 20 ms, and acted on pre-votes after 50 ms.
  3. The winner adopted only the logs of its first three granters, so it dropped blocks that another replica had received.
- **Fix:** `TakeoverDelay` holds an election for the settle time after a stall of the replicas, of the standby itself, or of a local leader that has a runnable thread. A leader whose encoder stalls sends heartbeats for that time too. A winner first fetches a longer tail from any present replica, for at most one timeout.
  **Cost:** a real failure within the settle time after such a stall is noticed up to that much later, unless the standby sees it in `/proc`. A winner with a shorter log than some replica's needs one more round trip.
  **Not fixed:** see [the remaining stalls](missed-bounds-and-stalls.md).
- **Test:** `StallTest` and `PipelineQueuesTest`, seen to fail before the fix; `LocalSequencerMonitorTest.aSafepointWhoseCollectorWaitsForACpuIsStarvation`.
- **Reproduction:** One run of each case revoked nothing. The first had no election, and the second one. No spinning cluster was tried.
