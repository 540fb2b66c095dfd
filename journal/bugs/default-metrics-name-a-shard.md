# The default metrics showed which network lane had sent a request

- **Found by:** an independent model tester.
- **Symptom:** With several `ingress_ports`, each lane's orders changed their own series of `ingress_requests_total`.
- **Cause:** The exporter merged the labels `lane` and `firm`, but not `shard`.
- **Fix:** It merges `shard` too, except in `ingress_gateways`, which no firm changes and an alert needs.
- **Cost:** The load of each shard needs `--per-lane`.
- **Test:** `CountersCollectorTest.onlyTheLinksOfAShardHaveItsLabelByDefault`.
