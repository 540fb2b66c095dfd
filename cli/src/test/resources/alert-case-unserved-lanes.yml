# A known issue, which MonitoringFilesTest expects to fail. The fault starts after 60 s.
rule_files:
  - ../../../../conf/prometheus/alerts.yml
evaluation_interval: 5s
tests:
  - name: the only lane client sends on the standby's host
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_lane_directory_id{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_lane_directory_id{process="sequencer1"}', values: '2x60'}
      - {series: 'novara_lane_client_state{process="sequencer0"}', values: '0x60'}
      - {series: 'novara_lane_client_state{process="sequencer1"}', values: '0x12 2x47'}
    promql_expr_test:
      - expr: group(ALERTS{alertstate="firing", severity="critical"})
        eval_time: 4m
        exp_samples:
          - {labels: '{}', value: 1}
