# FIX reports and isolation

## Problem

Executions equalled the trade record, but 16 of 27 cases from the FIX 4.4 order state matrices and from public bug reports failed. A
mass cancel of 100,000 orders stalled every session for 6-8 s, and so did one gap fill to a high number.

## A replacement in one step

FIX states a total, and the book knows only what rests. With a fill in flight, no existing request kept the total.

| Option | Outcome |
|---|---|
| `replace` with `keep_quantity` | The first guess. From a total of 100 to 80, with 30 in flight, it rests min(80, 70), and the order can trade 100. |
| `reduce` or `cancel`, then a second request once that is final | Built first. A rejected second request left the order reduced or canceled. |
| A negative quantity in `replace` | Old logs hold such steps as rejections, and would replay differently. |
| A new logged type | It touches the block codec, the feed's redaction, certificates, export and replay. |
| A lane type that the book resolves, and logs as a plain `replace` or `cancel` | Chosen. Only the client's recovery had to learn that the step differs from the request. |

A cancel that follows a replacement names the id that the replacement would leave, and is sent again if that was rejected. The same
guess is unsafe for a second replacement, because a `reduce` keeps the id and a failed one would leave the wrong total. So that is
rejected as pending, as in matrix D.2.d.

## Day orders

Cancels by the gateway need no change to the book, but a gateway that is down over the close would let day orders trade. So the flag
is a spare bit of the order's owner word, which the passive `replace` already copies, and the close is a long order over all firms.

## Where final results come from

A trade id must name one fill to both sides, and a maker's lane does not see the other fills of the step. The lane's event has 19
spare bits, too few for an index, and has neither the time nor the cause of a cancel. The feed has all three.

| Source | Outcome |
|---|---|
| The lane client alone | No trade id, and the time of a replay instead of the trade |
| The feed alone, after the lane client's events | New order to report at 200/s: p50 5.9-6.5 ms instead of 3.8-4.9. At 5,000/s: 15-22 ms instead of 9-16. Three alternating runs each, 300 sessions, one 32-CPU host. |
| The feed, but a result without events goes ahead, and the applier wakes the feed server | Chosen, together with a flush on another thread. |

The chosen design against release 0.2.0, p50 in three alternating runs: 4.7-5.1 ms against 3.9-4.2 at 200/s, 7.0-8.0 against 6.3-8.2 at 2,000/s, 8.9-10.3
against 11.0-17.7 at 5,000/s, and 40-57 against 68-212 at 12,000/s. Its three parts were not measured apart. Each lane in use now holds a feed connection, so its replica writes feed records all the time.

A rejection for the request rate is logged without its firm, so no feed has it. Such a result once waited for the feed behind a fill, and its order was never answered.

Ids hold the step, the record's index and the step's time. The incarnation would serve as well, but the time is in each record, also
in a replica's files, and it differs after a new `format` too.

## One firm's share

| Cause | Change |
|---|---|
| A step was reported in one transaction | Each firm has a queue and a stored position within a step, and the firms take turns in a transaction of bounded size. |
| QuickFIX/J counts from 1 to a gap fill's number, queues without a limit, and keeps that queue over a reset | It never sees a gap. The gateway keeps 256 messages as text, and sets the new number first. |
| Answers to a firm that does not read filled the disk | Long values are not echoed, and input waits after 50,000 such requests. A limit of 4,096 would deadlock a simple client that writes a large batch before it reads. |

With 128 reports in a transaction, a serial flush and the feed behind the lane client, a bystander's p50 and maximum were 9 and 40 ms when idle,
17 and 167 ms in a mass cancel of 100,000 orders, 17 and 90 ms in a suspension, and 11 and 174 ms in a sweep (`gateway/interop/isolation`, one run on
the same host). The maximum belongs to the lane of the long step. Its events lap the lane's ring of 65,536, so the lane client probably read
them a second time from a new feed connection. Results therefore no longer wait for that client's events, and a transaction has 64 reports.
That did not remove the maximum: in one run on a busy host it was 235 ms on that lane and 75 ms on the other, against 80-85 ms when idle. So the second
read was not the cause, or not the only one. A lane's feed is one stream in step order, and the bystander's first result waits behind the long step's 6.4 MB.

## The first long step

Timestamps in the gateway gave this timeline, in ms from the offer of a mass cancel of 100,000 orders, on a `--sleep` cluster that shared its CPUs.

| Mass cancel of the process | The sequencer serves again | First feed record | Last feed record | Longest wait on that lane |
|---|---|---|---|---|
| First | 17-33 | 61-78 | 133 | 140-143 |
| Second | 12 | 17 | 54 | 54 |
| Third | 4 | 11 | 30 | 32 |

So the 6.4 MB were not the main cause. Ordinary orders never run the code of a long step, and compiled code that meets it is discarded.

| Change | Outcome, in single runs of the first long step |
|---|---|
| The replica warms up a mass cancel and a sweep, from the book to a subscription | The applier's 44 ms became 7-9. Kept, if the cluster has a gateway. |
| `PerMethodTrapLimit=0` for the gateway | With the first change, maxima of 64-77 ms. But the first 12 s at 3,000 requests/s had a p99 of 2.2 s instead of 0.8. Dropped. |
| The gateway reads from another replica than the lane client's refill | No gain: both are read by one thread. Dropped. |
| The gateway warms up on whole steps in a heap buffer | No gain: 900 ns for each record. Real frames are off the heap and end inside a step, so the first one deoptimized that code. |
| The same with such frames, and the loops not inlined | 85 ns for each record. Kept. |
| The lane client's refill waits until the gateway has read the step | It removed 1.4-3.8 ms of refill between any two reads of the feed. Kept. |
| An open capacity with which the lane client is never lapped | Not built. It costs megabytes for each lane, moves the limit only to 131,072 events, and does not help a firm with a fill. |

Alternating with release 0.3.0, a sweep's maxima were 55-65 ms against 132-139, and a mass cancel's 56-58 against 59-112. The trace itself misled for a while: the first use of each
string concatenation in it took 4-19 ms.

## Latency at a low rate

Release 0.3.0 was 0.8 ms slower than 0.2.0 at 200 requests/s. Timestamps for each request showed four causes.

| Cause | Change |
|---|---|
| About 40% of the orders traded, and their acknowledgment waited for the feed: 1.6-2.3 ms more, as a replica learns finality up to 2 ms after the block. | The acknowledgment goes ahead. Fills still wait, because their trade id needs the feed. |
| Each cycle of the lane thread made a system call for each of 49 feeds. | A feed from which nothing is awaited is read every 10 ms. An idle cycle takes 8 µs instead of 28. |
| The feed's copy of a reported step moved the resume point, which caused a third flush. | A resume point waits up to 1 s for other changes. |
| Each flush woke another thread. | A small transaction is written by the session thread. |

Alternating runs were useless on the busy host: the p50 of one version ranged from 4.1 to 7.6 ms. So two clusters ran at once, three times 7 s for each pair.

| Pair | Difference of the p50 |
|---|---|
| The first three changes, less 0.3.0 | -1.3, -0.7, -1.8 ms |
| The fourth change | -0.4, -0.3, +0.2 ms |
| All four, less 0.2.0 | +0.1, +0.2, +0.3 ms, of 5.8-6.9. The p99 was 16-20 ms against 11-12. |
| The same, started in the other order | +0.7, +1.8, +0.4 ms, of 7.6-9.4 |

The cluster that starts second may be at a disadvantage, which in the first pair was 0.3.0. The rest is not explained. The replicas still send a position to each of the 49 feeds for each step, on the same CPUs.

## Rate and isolation on reserved CPUs

Commit 4ac36e3 ran on 24 CPUs that nothing else used, with the methods of `docs/fix.md`. The disk and the other 8 CPUs were shared.
The rate runs alternated with release 0.2.0 (60d0d57): old, new, new, old, old, new. Times are in ms, for each of the three runs. No request got `busy`.

| Requests/s | p50, new | p50, 0.2.0 | p99, new | p99, 0.2.0 | Maximum, new | Maximum, 0.2.0 |
|---|---|---|---|---|---|---|
| 3,000, warm-up | 8.4, 10.0, 8.6 | 11.0, 10.1, 10.3 | 338, 531, 489 | 407, 494, 512 | 461, 716, 656 | 464, 571, 577 |
| 200 | 5.0, 4.9, 4.8 | 5.0, 5.1, 4.7 | 8.8, 8.4, 7.3 | 7.2, 7.9, 7.6 | 11, 10, 9 | 12, 12, 10 |
| 2,000 | 7.2, 6.7, 6.8 | 6.6, 6.8, 6.9 | 15, 12, 14 | 523, 16, 15 | 24, 22, 28 | 587, 28, 25 |
| 5,000 | 10.5, 9.7, 9.2 | 12.2, 12.8, 13.4 | 26, 23, 22 | 40, 41, 36 | 34, 33, 37 | 49, 55, 47 |
| 12,000 | 45, 65, 46 | 103, 602, 625 | 84, 144, 87 | 212, 1,330, 1,777 | 127, 217, 118 | 235, 1,664, 2,226 |

Of 12,000 requests/s, the new version answered 11,791-11,909 and 0.2.0 answered 9,653-11,676. At 200 requests/s the p50 no longer differs,
but the p99 was higher in two of three pairs.

The isolation target is a wait within 50 ms of the usual latency, which was a p50 of 4-5 ms. These are the maxima in ms on a spinning cluster:

| Run | Lanes of the step | Other lanes | Idle, all lanes | Target |
|---|---|---|---|---|
| Mass cancel 1 | 52 | 55, 55 | Cut off by a timeout of the run | At the limit |
| Mass cancel 2 | No result | | | |
| Mass cancel 3 | 51 | 48, 49 | 9-10 | Met |
| Mass cancel 4 | No result: the mass cancel got `busy` | | | |
| Sweep 1 | 60, 38 | 40 | 9-10 | Missed |
| Sweep 2 | 40, 51 | 31 | 14-15 | Met |
| `firm suspend` 1 | 80 | 25, 23 | 8-10 | Missed |
| `firm suspend` 2 | 60 | 23, 21 | 10-18 | Missed |
| `firm suspend` 3, on a later commit | 61 | 24, 19 | 17-18 | Missed |

The guess that the sequencer's warm-up would meet the target was wrong for a suspension. Two earlier `--sleep` runs each, on 12 shared CPUs, gave 53-58 ms on the step's
lane for a mass cancel, 55-73 for a sweep and 80-83 for a suspension.

Mass cancel 2 still waited for its reports at a timeout of 58 s, where a whole run takes about 38 s. Its logs were not kept. The tool waits for 100,001 messages
whatever the first says, so a `busy` answer would look like this. Mass cancel 4 printed its last message, and that was an OrderMassCancelReport with `busy`.
Why it got `busy` is open. One untested guess is a revocation under the finality bound of 10 ms. A third sweep was cut off by a timeout of the run 2 s after its order.

## An old copy of the store

The steps do not tell which fills were reported. The first marker was beside the counters, since one in the gateway's directory is restored with it.
A reboot lost it, and a restore from a backup nearly always comes with a reboot.

| Witness | Outcome |
|---|---|
| A flushed file | Not built: a third flush for each order. An unflushed one in the directory is added, and is exact after an orderly reboot. |
| A logged request that the store does not know | `novara order` on the lane of a stopped gateway looks the same. |
| A logged marker before each report | Not built: a second wait for finality. |
| A logged marker each minute while a firm is logged on | Not built. Idle lanes would count as senders, and take the lead from a host that trades. |
| A cancel with id 0, like the client's probe | The test failed: the log keeps only the reason of that rejection, not the target. |
| A cancel with id 1, at the start and with requests every 10 s | Chosen. Its target is a time that the store has committed. |

The stored time changes only after the lane has caught up. A resume step in the marker would not do, because a refused copy advances its own
while it reads towards the marker.

## Orders from store version 1

That version stored no TimeInForce, and its orders have no day flag in the book. A cancel at the upgrade would lose every order. A new entry with the flag would lose
priority, and can be rejected. So the gateway cancels them after a close, which it sees through a new feed filter; the full feed would be millions of records a
second. A GTC order expires with them, which is the safer error, since its firm is told. They can still trade if the gateway is stopped from the close to the next `resume`.

## A restart away from the leader

Logons waited for the lane client's probe, which needs an active sequencer on the same host. The first guess was that the lead never came because no
firm could send. But the probe already counts as a sender: the lead stayed away only while the other host had as many. A logon now waits only for the
steps that were final at the start, and the probe holds back just the requests.

## Acceptance definitions

The FIX 4.4 server definitions of QuickFIX and of QuickFIX/J 2.3.1 were run over TLS, with the CompIDs and the password
substituted, an ExecutionReport in place of each echoed order, and Text not compared. They found that an unknown user-defined tag was ignored, that
a checksum of one digit cost the next message, and that an invalid HeartBtInt got no Logout. These differences remain:

| Definition | What it expects | Why the gateway differs | With that line corrected |
|---|---|---|---|
| `2m`, `RejectResentMessage`, of both | A Logout that skips numbers is confirmed at once. | A Logout after a gap gets a ResendRequest first, and the confirmation after it. | Both pass. |
| `21`, of both | A SecurityDefinition with an empty group is echoed. | It is no message of the gateway, so it gets BusinessRejectReason 3, as `2r` demands. | It passes with that group in an order. |
| `19a`, of both | A repeated order with PossResend gets no answer. | That is a decision of the application. Order state matrix F.1.b answers with the order's status. | Not applicable |
| `8_OnlyAdminMessages`, of QuickFIX | A ResendRequest with a MsgSeqNum that is too low, and no PossDupFlag, is served. | That ends the session, as `2c` demands. | It passes. |
| `14b`, of QuickFIX | Of the two missing tags 11 and 55, the Reject names 11. | The specification prescribes no order. | It passes with one missing tag. |
| `1d_InvalidLogonBadSendingTime`, of QuickFIX | A disconnection without a Logout. | An invalid Logon of a known firm gets a Logout with the reason. QuickFIX/J's definition of that name demands it, so no acceptor passes both. | Not applicable |

That leaves 61 of QuickFIX/J's 65, and 52 of QuickFIX's 59. With release 0.5.0 and both projects' current definitions, the same ones differ.
But in 9 of the 61 and 7 of the 52 the gateway now sends a TestRequest for its unconfirmed reports before its Logout, and they pass only if that message is skipped.

## Planted bugs

| Change | Caught by |
|---|---|
| A cancel waits behind BUSY orders | `RequestSchedulerTest` |
| The pending limit applies to cancels; the position within a step is not stored; unread requests are not counted | `FirmTest`, one case each |
| The gap buffer survives a reset; a Logout does not wait for the resend | `FixSessionTest`, one case each |
| The marker is not compared; the one on the disk is not; earlier ClOrdIDs are not linked | `StoreTest` |
| The feed omits the close; a logon waits for the probe | `GatewayRestartTest`, one case each |
| The lanes are polled while the session thread hangs | `HungDiskTest` |
