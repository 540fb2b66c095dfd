# Further alert rules for a cluster that has gateways. Load them beside alerts.yml.
groups:
  - name: novara-gateways
    rules:
      - alert: NovaraNoGateway
        expr: absent(novara_process_up{process=~"gateway.*"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No gateway runs, so no firm can trade over the network.
      - alert: NovaraGatewayBlocked
        expr: changes(novara_gateway_cycles_total[30s]) == 0 and count_over_time(novara_gateway_cycles_total[30s]) > 1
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
      - alert: NovaraLeaderWithoutGateway
        expr: min by (process) (novara_ingress_gateways) == 0 and on (process) novara_active == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} is active but reaches no gateway, so the firms of network lanes cannot trade."
