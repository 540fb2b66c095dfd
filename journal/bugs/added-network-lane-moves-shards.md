# An added network lane moves the other lanes to other shards

- **Found by:** an independent model tester.
- **Symptom:** During the rolling restart after such a change, the existing firms get a permanent Logout.
- **Cause:** `IngressShards` assigns lanes by their rank, and the sequencer refuses a bind on another shard.
- **Fix:** Each sequencer names its network lanes on each link, and the gateways route by those of the leader. A bind on another shard is refused as retryable, and an unbound binary session there [moves to its new shard](shard-change-ends-connections.md). Another fixed formula would differ from that of 0.6.0, and so break the rolling upgrade.
- **Cost:** At the handover that changes the shards, the binary clients of the moved lanes bind up to 0.2 s later.
- **Test:** `ShardRouterTest`. It replaces an expected failure that required such a formula.
