# Run with `promtool test rules`. Each case lists all critical alerts that fire. A fault starts after 60 s.
rule_files:
  - ../../../../conf/prometheus/alerts.yml
  - ../../../../conf/prometheus/gateway-alerts.yml
evaluation_interval: 5s
tests:
  - name: a healthy cluster, and one replica down
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x12 4x48'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_gateway_cycles_total{process="gateway0"}', values: '0+100x60'}
      - {series: 'novara_ingress_gateways{process="sequencer0", shard="0"}', values: '1x60'}
      - {series: 'novara_ingress_gateways{process="sequencer1", shard="0"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 4m
        exp_samples: []

  - name: the leader's host is lost
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x12 stale'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x12 stale'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x12 1x48'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x12 stale'}
      - {series: 'novara_synced_replicas{process="sequencer1"}', values: '0x12 5x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="NovaraNoGateway"}', value: 1}
          - {labels: '{alertname="NovaraNoStandby"}', value: 1}

  - name: the standby restarts within 30 s
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x12 0x5 1x42'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 90s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 3m
        exp_samples: []

  - name: two replicas and then a third stop voting
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x12 3x23 2x24'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraNoSpareReplica"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="NovaraNoQuorum"}', value: 1}

  - name: no sequencer is active
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x12 0x48'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_replica_state{process="replica0"}', values: '2x60'}
      - {series: 'novara_replica_state{process="replica1"}', values: '2x60'}
      - {series: 'novara_replica_state{process="replica2"}', values: '2x60'}
      - {series: 'novara_replica_state{process="replica3"}', values: '2x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="NovaraNoLeader"}', value: 1}

  - name: the leader applies nothing
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_stall{process="sequencer0"}', values: '0x12 3x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 90s
        exp_samples:
          - {labels: '{alertname="NovaraStalled"}', value: 1}

  - name: a gateway's session thread is blocked
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_gateway_cycles_total{process="gateway0"}', values: '0+100x12 1200x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraGatewayBlocked"}', value: 1}

  - name: a gateway has no feed
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_fix_lanes_without_feed{process="gateway0"}', values: '0x12 1x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraGatewayWithoutFeed"}', value: 1}

  - name: the leader reaches no gateway
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_ingress_gateways{process="sequencer0", shard="0"}', values: '1x12 0x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraLeaderWithoutGateway"}', value: 1}

  - name: one session thread is blocked while the other threads of its gateway run
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_gateway_cycles_total{process="gateway0"}', values: '0+100x60'}
      - {series: 'novara_fix_blocked_threads{process="gateway0"}', values: '0x12 1x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraGatewayBlocked"}', value: 1}

  - name: the only gateway rebuilds its cache
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_fix_lanes_behind{process="gateway0"}', values: '0x12 2x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraNoGateway"}', value: 1}

  - name: the certificate expires
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_certificate_expired{process="gateway0"}', values: '0x12 1x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraCertificateExpired"}', value: 1}

  - name: status is UNAVAILABLE on one host, and then on both
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_health{instance="a"}', values: '3x60'}
      - {series: 'novara_health{instance="b"}', values: '1x12 3x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraUnavailable"}', value: 1}

  - name: the only lane client sends on the standby's host
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_lane_directory_id{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_lane_directory_id{process="sequencer1"}', values: '2x60'}
      - {series: 'novara_lane_client_state{process="sequencer0"}', values: '2x12 0x48'}
      - {series: 'novara_lane_client_state{process="sequencer1"}', values: '0x12 2x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraUnservedLanes"}', value: 1}

  - name: the keys are unconfirmed after a restore
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_keys_unconfirmed{process="replica0"}', values: '0x12 1x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="NovaraKeysUnconfirmed"}', value: 1}

  - name: the standby loses its link to the gateway
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_process_up{process="gateway0"}', values: '1x60'}
      - {series: 'novara_ingress_gateways{process="sequencer0", shard="0"}', values: '1x60'}
      - {series: 'novara_ingress_gateways{process="sequencer1", shard="0"}', values: '1x12 0x48'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="NovaraStandbyWithoutGateway"}', value: 1}
