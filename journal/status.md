# What `status` believes

A status command is needed most when a process cannot answer, and a mapped counters file outlives its process:
a killed sequencer's file says `active = 1` for ever. So `status` accepts a role only with evidence.

| Claim | Evidence | Why the simpler check failed |
|---|---|---|
| The process exists | The id and start time in the file match `/proc/PID/stat`. | An id alone can be reused. |
| It is not paused | The state in `/proc` is not `T`. | |
| A sequencer leads | Its cycle counter advances, and no quorum has promised a higher epoch. | The first version waited for `rounds_total`, which counts only rounds with requests. It reported every idle cluster as unavailable, which the first test against real processes found. |
| A standby is ready | Within the timeout, its book reaches the final step that the replicas reported first. | `ready` is set before a standby has loaded a snapshot, so a rolling restart could stop the leader too early. A fixed limit in steps would be wrong at either 1,000 or 20M steps/s. |
| A replica votes | It answers on its feed port as synced and hears a sequencer, and the leader counts it. | Its counters are on another host. With a full disk it still answers as synced. |

A heartbeat thread in each process was rejected: it would keep running while the round thread is stuck.

## A venue that applies nothing

After a stop of 63 hours every request was BUSY, and every claim above still held. A probe step would test the whole path, but `status` would then
write to the log, and change step numbers. So the active sequencer watches itself, and only while no step becomes final: for unfinalized steps,
a cutoff far from its clock, and requests without steps. One lane that sends only false timestamps to an otherwise idle venue triggers the last.

The result travels in the sequencer's report, which `status` reads from the replication port together with each replica's full disk. The feed's status
message was not extended, because firms can read it.

## Faults that only a gateway can see

A gateway that runs can still serve nobody. It now judges itself (`GatewayFault`), and each result is both a counter and a bit on its links. The sequencers put those bits into their reports, so `status` on any host and the alerts read one judgement.

| Option | Result |
|---|---|
| `status` asks each gateway | Rejected: it needs a new port or an operator's login, and a route from every host. |
| A cycle counter for each thread | Rejected: only that host sees it, and `status` and the rules would each need their own timeout. |
| **The key of `LiveFirms`, and five masks in the report** | Chosen. Release 0.6.0 ignores both. It covers 64 gateways. |
| All alerts from the exporter's own `status` | Rejected as the only source: it needs `operator.key`, which a venue may keep off its servers. `novara_health` covers what the other rules miss. |

## Agreement with probe orders

`StatusAgreementTest` runs one cluster under the audit's proxies and disk faults. Under each of 14 faults, it sends an order through a lane, the binary protocol and FIX. Those that become final must agree with
`status` on the cluster's host and on one without its counters, and with the critical alerts, which `promtool` evaluates on real scrapes. It took 103 s on four shared CPUs, and found [one missing alert](bugs/standby-without-gateway-raises-no-alert.md).

It has pauses, kills, partitions, hung and full disks, a wiped replica and a detached lane. It lacks the audit's faults of clients, which `status` does not judge, and its slow disks, clock steps, rollbacks and flipped bits.
The commands as processes would have needed about ten JVMs for each fault, so the test calls their classes.

## Runbook trials

Each procedure in `docs/operations.md` ran on one host, from the unpacked archive, with separately started processes
in sleeping mode. The systemd units passed `systemd-analyze verify`, but were not run.

| Run | Operations | Result |
|---|---|---|
| 130 s at 100,000 requests/s | Handover; rolling restart of five replicas, two guards and the standby | History ok, 0 revoked, 0 unanswered |
| 150 s at 50,000 requests/s | Rolling restart of both sequencers; a wiped replica; three paused replicas; a killed sequencer; a full disk; all replicas and sequencers killed | History ok, 72 revoked, 0 unanswered |
| 45 s at 50,000 requests/s | A damaged segment; a killed guard; a changed port | History ok |
| No load | A deleted lane directory; a standby on other lanes; three wiped replicas and `--accept-data-loss`; `prune`; lane access for another user | Each as documented |

The trials corrected one procedure: a replica with a new port stays out until the sequencers restart, so an ordinary
rolling restart that changes three addresses would lose the quorum.
