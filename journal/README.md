# Journal

Each entry records one design decision: the problem, the options with their numbers, and the attempts that failed. An entry describes the code at the time of writing, and [docs](../docs/) describes the present.
Within a subsystem, entries are in reading order. The [bug notes](bugs/README.md) have their own index.

## Foundations

- [Where the open's time goes, and its limit](time-budget.md)
- [Prior work: deadline admission and pipelined quorum finality](prior-work.md)
- [Topologies of the first-response path](topologies.md)
- [Modules and class paths](modules.md)
- [Package layout](package-layout.md)
- [Platform assumptions](platform-assumptions.md)
- [Launching processes](process-launch.md)
- [Misread input](input-formats.md)
- [What the fixes of 0.5.0 cost](cost-of-correctness.md)
- [What the first fixes of 0.7.0 cost](cost-of-version-2.md)

## Rounds and lanes

- [BUSY as a range in time](decision-word.md)
- [Rounds: topology, length and admission](rounds.md). *Its figures are superseded by the later entries on the round.*
- [The compact round](compact-round.md). *Superseded by [the lean round](lean-round.md).*
- [The lean round](lean-round.md)
- [Hiding the round's cache misses](round-latency.md)
- [Lane format 3 and its round](lane-format-3.md)
- [The round outside the book](round-instructions.md)
- [The round on an Intel CPU](round-on-intel.md)
- [Who pays for an overload](flood-fairness.md)
- [The first request after an idle spell](idle-caches.md)
- [A race after a quiet spell](race-after-idle.md)
- [BUSY with spare capacity](spare-capacity.md)
- [BUSY below capacity, by cause](busy-below-capacity.md)
- [Which CPU runs the round](cpu-exchange.md)
- [Host freezes](freeze-forecast.md)
- [A firm's share of the sequencer's time](firm-time-share.md)
- [Damaged lane files](truncated-lane-files.md). *Partly superseded: slots now have the checksums that it rejects.*
- [Bug notes](bugs/README.md#rounds-and-lanes)

## Book and controls

- [The generational book](generational-book.md)
- [Lazy links](lazy-links.md)
- [Tuning the generational book](book-tuning.md)
- [Old makers, wide prices and the horizon](maker-prefetch.md)
- [Pooled nodes and a pipelined maintenance](pipelined-maintenance.md)
- [A `fok` that exceeds its side](certain-kill.md)
- [Book layout](book-layout.md). *Superseded by [the generational book](generational-book.md).*
- [The book's loop for passive steps](book-loop.md). *Superseded by [the generational book](generational-book.md).*
- [Prefetching in the book](book-prefetch.md). *Superseded by [the generational book](generational-book.md).*
- [A burst trie of prices](price-tree.md)
- [Controls, limits and cancel on disconnect](controls.md)
- [Step times](step-times.md)
- [Streaming and speed of `replay`](replay-speed.md)
- [Bug notes](bugs/README.md#book-and-controls)

## Replication and elections

- [Election and recovery rules](election-rules.md). *Corrected by [the election model](election-model.md).*
- [The election model, and the rules that it corrected](election-model.md)
- [A history of any length](epoch-history.md)
- [Incarnations, and what a restore keeps](incarnations.md)
- [The restore id](restore-id.md)
- [Failover time](failover.md)
- [Which sequencer leads](leader-placement.md)
- [Limiting a standby's lag](standby-lag.md)
- [Admission on the finality deadline](finality-admission.md)
- [Block size, seal interval and fan-out](block-pipeline.md)
- [Transport: authentication without stalling the vote](transport.md)
- [A wiped replica votes first, and fetches its history afterwards](backfill.md)
- [Bug notes](bugs/README.md#replication-and-elections)
- [Limiting the appliers' lag](applier-lag.md)

## Storage, archives and backups

- [Block codec](block-codec.md)
- [Log layout and recovery](log-recovery.md)
- [Direct writes into growing files](disk-writes.md)
- [A whole day](whole-day.md)
- [Slow flushes in a local cluster](flush-latency.md)
- [Segment compaction and the trade record](segment-compaction.md)
- [Priority of the voter and flush threads](replica-scheduling.md)
- [Real-time priority for replicas](real-time-replicas.md)
- [What the open's finality waits for](finality-tail.md)
- [Growth of a replica's resident memory](replica-memory.md)
- [Bug notes](bugs/README.md#storage-archives-and-backups)
- [A replica copies its peers' archives](archive-backfill.md)
- [Labels in the trade record come from facts of the log](trade-labels.md)

## Feed

- [Feed: results from any position](feed.md)
- [One pass for all subscribers](feed-dispatch.md)
- [What the applier and the feed server spend](applier-and-feed-cost.md)
- [Serving pruned steps](archived-feed.md)
- [Trades and exports of a whole day](parallel-records.md)
- [Certificates: binding one step without showing the block](certificates.md)
- [Bug notes](bugs/README.md#feed)

## Clients

- [Events, finality and restarts in the lane client](client-events-and-finality.md)
- [Where a client starts, and what it knows after a restart](client-start-and-tracking.md)
- [Bug notes](bugs/README.md#clients)

## Gateways and network trading

- [FIX gateway](fix-gateway.md)
- [FIX reports and isolation](fix-reports.md)
- [Binding a network session](network-bind.md)
- [The speed of the ingress](ingress-speed.md)
- [The binary protocol, and how a gateway reads the log](binary-gateway.md)
- [Moving FIX sessions into the log](fix-in-the-log.md), and the [gateway records](gateway-records.md) that carry them.
- [Bug notes](bugs/README.md#gateways-and-network-trading)
- [A bind changes a registration only from within its own session](bind-modes.md)
- [The C library in the audit](c-library-in-audit.md)
- [Drop copy](drop-copy.md)
- [A gateway's report names the timeout and the time of a poll](poll-reports-of-gateways.md)
- [The tick size in the log](tick-size.md)

## Keys and grants

- [Isolation: keys that can be revoked, and a feed that shows only effects](isolation.md). *Its grants are superseded by [grants in the log](lane-grants-in-the-log.md).*
- [Isolation between firms on a spinning cluster](isolation-while-spinning.md)
- [Lane grants are steps in the log](lane-grants-in-the-log.md)
- [The member list: replacing servers and keys](member-list.md)
- [Bug notes](bugs/README.md#keys-and-grants)
- [Rounds of the member list](member-list-rounds.md)

## Operations

- [What `status` believes](status.md)
- [Runs on separate machines](separate-machines.md)
- [Alerts that say whether firms can trade](alerts.md)
- [Protocol versions and the pinned leader](protocol-versions.md)
- [Bug notes](bugs/README.md#operations)

## Tests and measurement

- [Promises that 0.6.0 had weakened](weakened-promises.md)
- [The deterministic simulator](simulator.md)
- [The independent audit](audit.md)
- [The independent history checker on 0.5.0](history-checker.md)
- [Independent checks of the new book, lanes, sessions and catch-up](independent-checks.md)
- [Measuring and checking every request](benchmark-measurement.md)
- [The load generator](load-generator.md)
- [Parallel tests](parallel-tests.md)
- [One pool of test JVMs](test-pool.md)
- [Bug notes](bugs/README.md#tests-and-measurement)
