# Further alert rules for a cluster that has gateways. Load them beside alerts.yml.
groups:
  - name: novara-gateways
    rules:
      - alert: NovaraNoGateway
        expr: absent(novara_process_up{process=~"gateway.*"} == 1 unless novara_fix_lanes_behind > 0)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No gateway runs and has caught up, so no firm can trade over the network.
      - alert: NovaraGatewayBlocked
        expr: novara_fix_blocked_threads > 0 or changes(novara_gateway_cycles_total[30s]) == 0 and count_over_time(novara_gateway_cycles_total[30s]) > 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} answers no FIX session. Check its disk."
      - alert: NovaraGatewayWithoutFeed
        expr: novara_fix_lanes_without_feed > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} sends no reports for some lanes. Check their keys, and its routes to the replicas."
      - alert: NovaraCertificateExpired
        expr: novara_certificate_expired == 1
        labels: {severity: critical}
        annotations:
          summary: "No firm can connect to {{ $labels.process }}, because its certificate has expired."
      - alert: NovaraCertificateExpiresSoon
        expr: novara_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.process }} expires within 14 days."
      - alert: NovaraLeaderWithoutGateway
        expr: min by (process) (novara_ingress_gateways) == 0 and on (process) novara_active == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} is active but reaches no gateway, so the firms of network lanes cannot trade."
      - alert: NovaraStandbyWithoutGateway
        expr: max(min by (process) (novara_ingress_gateways) and on (process) novara_active == 0 and on (process) novara_standby_ready == 1) == 0 and on () (min by (process) (novara_ingress_gateways) > 0 and on (process) novara_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No standby reaches a gateway, so the loss of the active sequencer stops the firms of network lanes.
