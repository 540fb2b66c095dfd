# Example alert rules. They assume one cluster, with `novara metrics` on each of its hosts, in a
# scrape job named "novara". docs/monitoring.md names the runbook of each.
groups:
  - name: novara
    rules:
      # The leader's count omits a replica with a full or hung disk, and includes one whose exporter is down.
      - record: novara:voting_replicas
        expr: max(novara_synced_replicas and novara_active == 1) or count(novara_replica_state == 2) or vector(0)
      - alert: NovaraNoLeader
        expr: absent(novara_active == 1)
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: No sequencer is active, so every request is answered BUSY.
      - alert: NovaraNoQuorum
        expr: novara:voting_replicas < 3
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: Fewer than 3 replicas vote, so no step becomes final.
      - alert: NovaraNoSpareReplica
        expr: novara:voting_replicas == 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Only 3 replicas vote, so the loss of one more stops the venue.
      - alert: NovaraNoStandby
        expr: absent(novara_standby_ready == 1 and novara_active == 0)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No standby can take over, so the loss of the active sequencer stops the venue.
      - alert: NovaraStalled
        expr: novara_stall > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} is active but applies nothing. `novara status` names the cause."
      - alert: NovaraUnservedLanes
        expr: max by (process) (novara_lane_client_state) == 2 and on (process) novara_lane_directory_id != scalar(max(novara_lane_directory_id and novara_active == 1)) and on () novara_active == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The lane clients beside {{ $labels.process }} get only BUSY, because another host leads."
      # The next two cover each cause that `novara status` knows. A host that is cut off sees an outage of its own.
      - alert: NovaraUnavailable
        expr: min(novara_health) == 3
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The venue applies nothing. `novara status` names the cause.
      - alert: NovaraDegraded
        expr: max(novara_health) > 0 unless min(novara_health) == 3
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A process is down, behind or cut off. `novara status` names it.
      - alert: NovaraProcessDown
        expr: novara_process_up == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} is stopped, paused or still starting."
      - alert: NovaraExporterDown
        expr: up{job="novara"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The exporter on {{ $labels.instance }} does not answer."
      - alert: NovaraReplicaNotSynced
        expr: novara_replica_state < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has not caught up."
      - alert: NovaraDiskFull
        expr: novara_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} does not vote, because its disk is full."
      - alert: NovaraKeysUnconfirmed
        expr: novara_keys_unconfirmed == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} refuses the feed to firms, lanes and gateways until it has the public.keys of `novara key confirm`."
      - alert: NovaraLateResponses
        expr: increase(novara_late_responses_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} answered later than the bound."
      - alert: NovaraLateFinality
        expr: increase(novara_late_finality_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Steps became final later than the finality bound.
      - alert: NovaraSheddingLoad
        expr: sum(rate(novara_lane_busy_total[1m])) / sum(rate(novara_requests_total[1m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 5% of the requests are answered BUSY.
      - alert: NovaraLaneFileTruncated
        expr: sum(increase(novara_lane_file_restores_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A client truncated a lane file, or punched a hole in it.
      - alert: NovaraLaneDetached
        expr: max(novara_lane_detached) > 0
        labels: {severity: critical}
        annotations:
          summary: A lane is not served, because its files are damaged repeatedly or their tmpfs is full.
      - alert: NovaraRepeatedElections
        expr: max(changes(novara_epoch[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The epoch changed more than 3 times in 10 minutes.
