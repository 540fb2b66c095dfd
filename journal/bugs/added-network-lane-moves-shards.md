# An added network lane moves the other lanes to other shards (open)

- **Found by:** an independent model tester.
- **Symptom:** During the rolling restart after such a change, the existing firms get a permanent Logout.
- **Cause, from reading:** `IngressShards` assigns lanes by their rank, and the sequencer refuses a bind on another shard.
- **Option, not yet tried:** Let the gateways take the assignment from the leader. Another fixed formula would differ from that of 0.6.0, and so break the rolling upgrade.
- **Test:** `IngressShardsTest.addedNetworkLaneKeepsTheShardsOfExistingLanes` is expected to fail.
