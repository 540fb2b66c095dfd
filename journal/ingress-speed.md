# The speed of the ingress

The targets for 300 sessions on loopback were 6M requests/s, a round trip of 60 µs at the median and 250 µs at p99 at 100,000/s, and 100 ms until firms
trade again after the loss of a host. Each figure here is from one run, on 20 vCPUs of an AMD EPYC virtual machine whose other 12 ran compilers and tests.
Such runs differ by tens of percent.

## The link alone

A throwaway driver played the gateway: 300 sessions with a Zipf load of limit orders and cancels, in writes of 16 requests, through two shards and the real
sequencer, guard and replicas. It had no TLS. The table has what one of the two shards applied.

| Variant | Offered 2.5M/s | Offered 4M/s |
|---|---|---|
| The first version, on the old lane format and book, with a slack of 1 ms | 1.5 to 1.7M/s, 32 to 40% BUSY | Not run. It applied 0.6M/s of 5M/s. |
| The same code on the new lanes and book, with a slack of 2.5 ms | 2.25M/s, 8.5% BUSY | 1.98M/s, 45% BUSY |
| The network's next poll waits for three times the last one's duration, instead of 20 µs | 2.50M/s, 0.1% BUSY | 3.10M/s, 15% BUSY |
| And a firm's turn has up to 32 requests, instead of 8 | 2.46M/s, 1.3% BUSY | 3.81M/s, 3.5% BUSY |

We first suspected that the batch size collapsed after a few BUSY responses. The counters showed 25 applied requests in a batch, but only 60,000 batches a second.
`perf` then put 26% of the thread in the kernel, 12% in the cipher and the hash, 24% in the misses of writing and reading slots, and about as much in waiting for the round.
So the two changes make fewer system calls, and touch fewer lanes in a batch. The longer delay raised the median round trip at 1M/s from 39 to 44 µs, which is within the noise.

Longer turns make a quiet firm wait for up to 32 requests of each busy one, which is 1.3 ms if all 150 firms of a shard flood. That is below the default slack.

Above its capacity the thread still loses goodput, because reading and answering a request that has expired costs a large part of applying it. Leaving
those requests in the socket would keep the rate, but would hide their age and queue the binds behind them. We kept the quick BUSY.

## The default slack

The design had 100 µs, and the first version 1 ms. A saturated gateway thread reads 150 sockets and then writes one burst, so the last requests of a burst
expired although the thread was idle on average. It is now a quarter of the finality bound.

## End to end

`bench --via binary --workload workloads/remote.toml`, with two shards, one gateway and three generator threads:

| Offered | Applied | BUSY | Refused by the client | Round trip p50 |
|---|---|---|---|---|
| 100,000/s | 100,000/s | 0.1% | 0.3% | 160 µs |
| 1M/s | 0.90M/s | 2.0% | 7.7% | 3.5 ms |
| 3M/s | 2.15M/s | 2.3% | 26% | 5.1 ms |
| 6.9M/s | 3.15M/s | 4.7% | 50% | 11 ms |

**Both speed targets are missed here.** At 20,000/s the median was 70 µs. The gateway's and the clients' threads saturate long before the ingress: half of each is in the kernel,
and much of the rest in TLS, for each message and not for each request. Their turn over all sockets then takes milliseconds, and the busiest firm's 1,024 unanswered requests
limit its rate. That is the column of refusals. More gateway threads for each ingress thread are the next thing to try; `--gateways` gives them today.

Two later runs, with no change to the binary protocol's path, applied 3.7M/s and 4.5M/s, with medians of 331 µs and 68 µs at 100,000/s. The round and the book
had become faster meanwhile, but the host's load differed too, so we claim no gain. Both still miss the targets.

## Failover

With `--gateways 2 --sequencer-hosts 2` at 20,000/s:

| Fault | First response of the new epoch | Longest round trip of any firm |
|---|---|---|
| `kill:host` | 91 ms, of which the election timeout is 50 | 97 ms |
| `pause:gateway0` | | 41 ms |

Over FIX, with 300 sessions at 2,000/s, the longest wait for an answer after `kill:host` was 897 ms. Those firms make a new TLS handshake and Logon, which a binary client has made in advance.

A standby runs `IngressWarmUp`, because it serves no session before its takeover. We did not measure a takeover without it.
