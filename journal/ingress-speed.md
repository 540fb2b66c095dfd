# The speed of the ingress

The targets for 300 sessions on loopback were 6M requests/s, a round trip of 60 µs at the median and 250 µs at p99 at 100,000/s, and 100 ms until firms
trade again after the loss of a host. Each figure up to the section on FIX is from one run, on 20 vCPUs of an AMD EPYC virtual machine whose other 12 ran compilers and tests.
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

Over FIX, with 300 sessions at 2,000/s, the longest wait for an answer after `kill:host` was 897 ms. We blamed new TLS handshakes, wrongly: that fault stops no gateway. On an idle host it took 116 ms (one run).

A standby runs `IngressWarmUp`, because it serves no session before its takeover. We did not measure a takeover without it.

## FIX

The target is 200,000 requests/s through one gateway, with final reports at p99 under 10 ms. **It is missed by a factor of three, and no rate meets the latency.** [The reference](../docs/fix.md#rate-and-latency) has the figures.
They were taken just before the last rebase of that commit, with a load program that also printed the time of each Logon.

### Where the time went

The gateway computed; it did not wait. On 10 vCPUs of a loaded Xeon it applied 16,000 requests/s with 5.2 CPUs, which is 320 µs for a request. The second column is from that run of b5364f78.
The third is from another run on that host, at 22,000-32,000/s. Both are shares of the gateway's samples in `async-profiler`, so they rank the changes, but are no paired timings.

| Part | Before | After | Change |
|---|---|---|---|
| Two virtual threads for each connection, and the JDK's pollers | 24% | 9% | Selector threads. Half of the old cost was parking, waking and thawing. |
| zlib's deflate | 12% | 5% | An encoder with the fixed Huffman codes, whose dictionary is hashed once. zlib built three Huffman trees for each commit of 1 KiB. |
| Inflating and decoding the thread's own commits | 4.5% | 0 | The owner still has the commit, and compares the records. |
| `DateTimeFormatter`, eight times for a request | 3% | Not seen | `UtcTimestamps` |
| A report's second `toString` and JSON encoding | 2% | 0 | Both tables get the sent text. The second copy then compresses to two matches, which offsets the fixed codes: 380-390 bytes for a request at saturation, against 390-410. |
| Berkeley DB's writers and checkpointer | 16% | 22% | One cursor, 61 lock tables, and no deletion of a key that was never written. No gain was shown. |
| The collector | 7% | 22% | None |
| The rest of the session threads | 24% | 38% | Fewer lookups in the cache. It is flat: QuickFIX/J's validation and reports, Jackson, and hash maps. |

On the idle EPYC, single runs at saturation gave 37,800/s for b5364f78 (with 6% steal time), 50,000/s with everything but the selector threads (under the profiler), and 66,000-73,000/s with them.

### Options that lost, or were not taken

| Option | Result |
|---|---|
| G1 with huge pages | 20-30% more requests/s in two comparisons of single runs, of which one had the profiler only on ZGC's side, and pauses of 12-18 ms four times a second. The binary protocol shares the process, so ZGC stays. |
| Generational Shenandoah | The same rate as ZGC |
| `-XX:+ClipInlining`, to shorten the compilations | No less compiler time |
| Four carrier threads for the virtual threads, with three other options | 61,000/s against 50,000/s. That pointed at the wake-ups. But unauthenticated handshakes share those carriers, so a flood of them would have delayed every session four times as long. |
| A Bloom filter for new ClOrdIDs | Not built. The lookup is 5% of a session thread's CPU time, and 13% of its wall time, because the writer holds the latch of the same leaf. |

The selector threads first ran whatever the TLS engine asked for. A model reviewer saw that a firm could then put renegotiations, or 600 key updates in one read, on a thread that others share. Both now end the connection.

A subclass of QuickFIX/J's `Message` was private at first. `clone` calls the constructor by reflection, so the first provisional notice ended the process. `FixFaultTest` found that before it landed.

### The cold start

C2 needs about 30 CPU-seconds for the gateway, and a gateway had no load before its first Logon. Under the load of the benchmark the rate then doubled over 10 s, and 300 Logons took 15 s on the loaded host.
A spinning gateway now runs 200 handshakes and 38,000 messages through its own classes, with a stub for the venue. Its gain was not measured by itself. It did not shorten the benchmark's failover, whose surviving gateway
has sessions and is warm anyway.

### The loss of a gateway

The target is 100 ms and the reconnection. The median firm's Logon is answered in 26-31 ms: a challenge, the fence, loading the firm, and one commit. The slowest takes 107-153 ms, while the others' handshakes use
the same CPUs. The handshakes themselves take up to 254 ms, for the client's and the gateway's side together, on CPUs that the replicas use too.

### What stands in the way

- **CPU time.** A request costs about 150 µs, so 200,000/s would need 30 CPUs. No part has more than a quarter of it.
- **The log.** 200,000 requests of 380 bytes are 76 MB/s, and a block of each millisecond takes 64 KiB, which is 170,000 requests/s.
- **Berkeley DB.** A request writes about five entries. In wall-clock profiles of an overloaded host, its eight writers waited 55-65% of their time for its one log latch and its locks.
- **The busiest firm.** It has a fifth of the load. At 200,000/s, its record window of 16 KiB lasts a millisecond, and one session thread would have to serve it in 25 µs a request.
- **Latency.** A report needs two commits in a row, each with a seal, a flush of the quorum, an applier and a feed: 7.3-8.3 ms at the median of a light load.

All five follow from logging the owner's commits. [Logging the inputs](fix-in-the-log.md#options) would remove them, but is another format.

## During the open

The target is p99 under 20 ms for final reports while the local lanes run the open. `gateway/interop/open-latency` has one firm for each protocol, which sends on a fixed schedule.

| Three runs each, idle EPYC | Binary, p99 | FIX, p99 | FIX, `busy` |
|---|---|---|---|
| 2936d3a1 | 10-12 ms | 1.4-2.6 s | 37-69% |
| 936a6b72, whose appliers have normal priority | 11-13 ms | 1.6-2.5 s | 32-56% |

**The binary protocol meets it, and FIX misses it a hundredfold.** A binary client's finality comes from the leader. A FIX report waits twice for a replica's feed, whose applier must pass every step of the local lanes first.
On a loaded host with five CPUs for the five replicas, each applier ran for 30-48% of the time and waited for a CPU during the rest. We did not profile the idle host, and did not test replicas on hosts of their own.
A FIX owner could take its finality and events from the leader too, but its cache would then no longer be a function of the feed.

## The binary protocol on an idle host

Three runs of 936a6b72 on 32 vCPUs applied 3.5-4.4M/s, with a median round trip of 133-146 µs at 100,000/s. **Both targets are still missed, and nothing on this path was tuned.** A profile of b5364f78 at saturation shows why:

| Thread | Socket calls and `epoll` | TLS | The link's cipher and hash |
|---|---|---|---|
| Gateway | 54% | 25% | 5% |
| Client | 52% | 17% | |

A thread passes over 50-75 sessions in turn, and the round trip is 4-7 ms. The busiest firm's 1,024 unanswered requests then allow it 0.2M/s of the 1.6M/s that it offers, and its client refuses the rest.
Reaching 6M/s needs a round trip of about 1 ms for the six busiest firms. Serving them more often than the others, in the gateway and in the generator, was not tried.
