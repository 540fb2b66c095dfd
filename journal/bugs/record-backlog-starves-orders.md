# A backlog of gateway records made every order of its session BUSY

- **Found by:** `novara simulate --network --records --seed 6100028` on `7bbff43b`, as `NO_PROGRESS`. It was one of 120 seeds. Its profile has blocks of four steps and a tail of 8 KiB.
  On `402fd8e9`, five of 200 seeds failed with that message. Three of them were traced, and had the same profile and cause.
- **Symptom:** For 2 s without faults, three remote firms got 13,118 BUSY responses and no result. A fourth firm and the local lanes had results.
- **Wrong guess:** That the ingress thread keeps the order of a batch's sessions, so that the first always takes the lane's share. A trace showed that the three firms' requests had stopped entering the lane.
- **Cause:** A request enters its lane only after its session's earlier records have entered the encoder's queue, and its slack counts from its arrival. The model firms write records whatever the answers are,
  so their backlog stays longer than the slack. The log then carries records whose requests all expire.
- **Extent:** A saturated gateway wrote at most 25 MB/s of records, and the blocks take 65 MB/s. One or two gateways cannot sustain such a backlog. It was not seen on real processes.
- **Fix:** The slack of a session's first request does not run while it waits for records. Its stale deadline still applies, and the wait ends after 40 default slacks, which are 100 ms. Later requests keep their deadlines, so an order still expires before an earlier cancel.
- **Rejected fix:** To start the slack only when the records are forwarded would leave an order without a deadline while the encoder stalls.
- **Cost:** Two more words for each queued request. While the encoder stalls, a FIX request gets its BUSY after 100 ms instead of 2.5 ms.
- **Test:** `RecordBacklogTest`. A seed repeats only on its own build.
