# A flood of remote firms lowers the applied rate (open)

- **Found by:** an independent model tester.
- **Symptom:** The table has one run with 284 flooding firms, two quiet ones and two gateways, for 5 s at each rate. The host was loaded. The ingress thread shared the replicas' CPUs, and waited for one 45% of the time.
- **Cause:** Only each firm's window limits the requests in a gateway's link, so 290,000 can be ahead of a quiet firm's. The ingress thread reads and answers all that it sheds. The flooding clients also changed their gateway 75-95 times a second in all.
- **Attempts:** The gateway [serves quiet firms in turn](overload-causes-rebind-storm.md), and the ingress [serves them first](ingress-sheds-quiet-firms-and-cancels.md). That ended their BUSY, but not their wait in the link.
- **Options, not yet tried:** A limit on the unanswered requests of a link, with the rest held in the gateway. They cannot stay in the sockets, where they would delay the heartbeats behind them.
- **Test:** `LinkBacklogTest` is expected to fail.

| Offered | Applied, by second | Slowest response of a flooding firm | Of a quiet firm | BUSY for the quiet firms |
|---|---|---|---|---|
| 3M/s | 0.5-0.9M/s | 0.3-2.1 s | 18-54 ms | 0.3% |
| 10M/s | 0.5-1.0M/s | 0.3-0.4 s | 20-39 ms | 0.04% |
| 40M/s | 0.4-0.8M/s | 0.2-0.6 s | 20-80 ms | 0.2% |

The quiet firms' own program paused for up to 42 ms, which their times include.
