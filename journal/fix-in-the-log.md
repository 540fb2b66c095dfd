# FIX sessions in the log

## Problem

A FIX session's sequence numbers, ClOrdIDs and reports existed only in one gateway's store, and its requests reached only a sequencer on that gateway's host. A model tester destroyed the leader's host:
none of its firms could trade until an operator acted, and two fills were never reported. A new store [knew no ClOrdID](bugs/lost-store-reports-false-status.md). Seven of the gateway's
nine known issues came from those two limits, most of them from telling an old copy from the latest.

## Options

Both put [gateway records](network-bind.md) into the log, and both let the bind's fence exclude a former gateway.

| | Log the inputs, and derive the reports everywhere | Log the owner's commits |
|---|---|---|
| A record has | A message, and the owner's decision about it | The changed keys of the firm's state |
| Flushes for a report | One | Two |
| Gateways must agree on | Every byte of every report, across releases | A key-value format |
| QuickFIX/J's `Session` | Must go: it assigns MsgSeqNum and SendingTime as it sends | Stays |
| Staleness, gaps and resets | Depend on the connection's clock, so each decision needs a record type | Stay as they are |
| Work of a gateway for another's firms | All but the socket | A write to its cache |
| Import of a store | A record type for each table | A copy |
| Tests of the session layer | Rewritten | Kept |

The first option was the original design. Reading the code for it had already shown that a record would have to carry the owner's *decision*, because the owner cannot wait for finality before it sends a request. That is half of the second option.
Only the second was built. The old gateway waited for two flushes of its own disk and one of the quorum, so two of the quorum are no step back. The first option remains the way to much higher rates,
because it writes about a fifth of the bytes, by estimate. A record names its stream and format version, so it can be added beside this one.

## Decisions within that option

| Question | Choice | Rejected |
|---|---|---|
| Who reports the fills of a firm that is logged out? | Nobody. Every cache queues its steps, and a commit says how far they are reported. | An owner for every firm needs an election among gateways, and keeps binary clients out. A replay at the Logon can need an archive. |
| Does a failover end the connection? | No. The owner's state depends only on final steps and the firm's messages. It binds again and repeats the commits that the fence shows to be lost. | A reload from the cache is simpler, but disconnects 300 firms at each failover. |
| Which timeout has the first bind? | The one in the log. | 0 would end the registration of a lost gateway's session before its orders are canceled. 3 s would cancel the orders of a firm that never asked for it. |
| How does a resumed gateway know of a takeover? | It counts the firm's binds in the log, and binds only with a current feed. | The old gateway inferred it from epochs, timeouts and stalls, and that had races until it was deleted. |
| Whose is a step with a pending request's id? | A FIX session's if a gateway record has followed the firm's last bind. | Comparing fields takes another program's equal order for the gateway's. |
| Does a binary client of the same firm fill the queue? | No. Only steps that touch ids up to the last FIX request are queued. The next owner asks the replicas for the other orders. | Queueing everything is unbounded at millions of steps a second. |
| Which thread applies commits to the cache? | The session thread, to a buffer that another thread writes. Pending requests and queued steps mostly end within it. | If another thread applied them, a replaced owner could read a mixture of its own and its successor's state. |
| What is in a record? | The store's JSON values, deflated with a preset dictionary. | A binary codec for each table would be smaller, and would have been a second definition of each. |

Deleted: the markers in the log, both marker files, the search for markers, the tracking of lanes that a gateway does not hold, the lane client, and the inference of the leader's host.

## Simulation

`FixSimulationTest` runs two production session threads on a manual clock, between three FIX engines and a model of the link and the feed. It kills and pauses gateways, starts them on empty and old caches,
stalls feeds and finality, revokes blocks, and forces BUSY. Each request must have one answer, each fill of the log one report, and each MsgSeqNum one meaning. It catches a fence that excludes nothing.

The random runs passed at once. A scripted case found the one bug: a Logon without cancel on disconnect revived the cancel of an earlier session that the venue had already executed.

An independent model tester found a second: [a repeated fill after a restore](bugs/restore-repeats-fill-without-flag.md). The simulation could not, because its random faults included no restore.

`RandomResetRun` then added sequence resets, confirmations, Logouts, the optional tags, closes, restores and a drop copy. Its first 20 seeds found two more bugs, both with a restore: a
[second answer without PossResend](bugs/restore-repeats-fill-without-flag.md), and a [commit from an invalid cache](bugs/stale-cache-commits-after-restore.md). A review of the same code just before had found neither. With both fixes, 250 seeds passed. The model book has no replacements, and no binary client takes part in these runs.

## A gateway without a cache

`bench --via fix` wrote 651,296 steps of 300 sessions in 40 s, at about 15,000 requests/s. We then pruned the whole log, which left an archive of 255 MB, and started the cluster again. The gateway had 10 CPUs of a shared
Emerald Rapids machine, and so three session threads. These are single runs on ac13597e, from the gateway's open port to the Logon replies of eight firms:

| Start | Time |
|---|---|
| With its cache, which is mostly the wait for the replicas' own start | 4.4-4.6 s |
| Without it, from the archive | 22.3-24.4 s |

A prune therefore removes nothing that the gateway needs, but the rebuild reads only about 30,000 requests/s, twice as fast as they were traded. The manual had wrongly compared it with a replica's replay.
Of its CPU time, Berkeley DB's writes took 28 s, the session threads 22 s, the collector 19 s and the compilers 15 s. The cache had 1.2 GB, five times the archive.

A faster rebuild would not remove the growth with the history. That needs a checkpoint of each firm in the log, and a stored step from which a new gateway may start, which changes the snapshots.

A restore makes this the normal case: the running gateways' caches are ahead of the backup, so they are discarded, and a backup has no archive. The runbook had said that gateways need no action. It now names the copy of a cache to keep.
We restored that log without its archive. The Logons waited, and were answered 16-18 s after the archive was put back into one running replica. But the gateway never logged what it lacked, in the 12 s that it had.
It discarded a cache key by key, each in a transaction. By itself, at a load average of 150, that had not ended after 100 s, while truncating the 49 databases beside it took 1.1 s. It now truncates them. The restore was not repeated, but a start with an empty cache and no archive logged the cause.

## Speed

`fix_load` ran 300 sessions against a sleeping cluster on 20 CPUs, while the load average of the machine was 85-150. Each row is one cluster, so differences below a factor of two mean little.

| Version | At 12,000/s: answered, p50, p99 | At 20,000/s |
|---|---|---|
| Release 0.5.0 | 5,500-8,600/s, 1.4-5.7 s, 5.5-9.5 s | |
| First version: the session thread writes Berkeley DB, and a firm has one request in flight | 10,500-11,980/s, 12-840 ms, 0.4-3.2 s | |
| A thread of its own writes the cache. That had been 37% of the session threads' samples. | 11,950/s, 18-19 ms, 108-311 ms | 17,000/s, 5% `busy` |
| Requests in batches, a heap of 2 GB, and fewer timestamp parses | 11,950/s, 12-14 ms, 39-89 ms | 19,800/s, no `busy` |

- **Batches.** The old gateway had a thread that only sent requests. Now a firm sent one for each cycle of its session thread, so the busiest firms' orders expired in the queue. A batch ends before a request whose target it enters.
- **Wrong guess.** Stalls of a second looked like flushes of Berkeley DB. A recording showed none above 33 ms. The load program ends without a Logout, so each run began with the previous run's unconfirmed reports. The first two rows still include that effect.
- **Overload.** A cycle took up to 64 messages of every firm, which can last longer than an order's timeout. It now takes about 128 in all, and reads the feed empty first. Its gain was not measured by itself.
- **Hash collisions** of the buffer's keys took 9% of the samples: consecutive numbers of different firms and tables.

The goal of 200,000 requests/s is missed by a factor of seven. No hot spot is left: QuickFIX/J's input takes a third of the session threads' time, its reports a quarter, and JSON an eighth. The collector takes as much
as four of those threads. The records of 200,000 requests/s would also be three times the 40 MB/s that a sequencer admits. That goal needs the first option, with a parser that does not allocate.
Later profiles did find [hot spots](ingress-speed.md#fix), outside the Java code of the session threads.
