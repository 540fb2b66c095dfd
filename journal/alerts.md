# Alerts that say whether firms can trade

## Problem

The loss of the leader's host raised only a warning about an exporter. The rules watched single processes, and a lost host takes its series with it, so no rule about them could fire.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does a rule see a lost host? | It asks for the *absence* of a good state: no ready standby, no running gateway. | `process_up == 0`, which needs the lost host's exporter |
| Who counts the voting replicas? | The leader, and without a leader the replicas' own states | Only the replicas' states. They count a replica with a full disk, and miss one whose exporter is down. |
| Where do the gateways' rules go? | A second file, because a cluster without gateways would fire them for ever | Detecting gateways from past series, which silences the alert when that window ends |
| Where is finality measured? | On the replication thread, once for each block and weighted by its steps. The buckets are shares of the bound, so one ends exactly there. | A library histogram, which the separate exporter process could not read |

The histogram's sum is in microseconds. In nanoseconds, 40M steps/s at 5 ms would overflow it in 13 hours.

Only the round thread knows the response times, and a bucket for each response would cost it a load from each slot and a search. It instead measures about one response in each millisecond, and passes it through a ring to the replication thread,
with the count of responses that it stands for. Other rounds pay one addition and two comparisons, after their commit. A sample is due after a count of responses, because a timer would mostly choose the first round after a pause. The effect on goodput was not measured.

## Check

`MonitoringFilesTest` runs nine cases with `promtool`. Prometheus 2.42 also watched a sleeping cluster on one host, once, with intervals of 5 s:

| Fault | Critical alerts | After |
|---|---|---|
| None, and after each repair | None | |
| Two replicas killed | `NovaraNoSpareReplica` | 34 s |
| Three replicas killed | `NovaraNoQuorum` | Within 20 s |
| The gateway paused | `NovaraNoGateway` | 15 s |
| The leader killed | `NovaraNoStandby` | 66 s |

That Prometheus accepted every query of the dashboard. The dashboard was not opened in Grafana.

It then watched an idle, sleeping cluster of `b5364f78` in nine network namespaces: two sequencer hosts, five replica hosts and two gateway hosts, each with its own exporter. A lost host had its link set down.
Each fault ran once, with an election timeout of 2 s, on overloaded CPUs.

| Fault | Critical alerts | After |
|---|---|---|
| None, and within seconds of each repair | None | |
| The leader's host lost | `NovaraNoStandby` | 69 s |
| Then the other sequencer host too | `NovaraNoLeader` | 15 s |
| Two replica hosts lost | `NovaraNoSpareReplica` | 40 s |
| Then a third | `NovaraNoQuorum` | 16 s |
| One gateway host lost | None; the warning `NovaraExporterDown` | 40 s |
| Then the other too | `NovaraLeaderWithoutGateway`, `NovaraNoGateway` | 17 s, 22 s |
| The gateways without a route to the replicas | `NovaraGatewayWithoutFeed` | 40 s |
| The gateways without a route to the sequencers | `NovaraLeaderWithoutGateway` | 15 s |

`NovaraStalled`, `NovaraDiskFull`, `NovaraLaneDetached` and `NovaraGatewayBlocked` have not fired on a real Prometheus.
