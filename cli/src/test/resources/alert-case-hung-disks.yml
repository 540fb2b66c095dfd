# A known issue, which MonitoringFilesTest expects to fail. The fault starts after 60 s.
rule_files:
  - ../../../../conf/prometheus/alerts.yml
evaluation_interval: 5s
tests:
  - name: the disks of two replicas hang
    interval: 5s
    input_series:
      - {series: 'novara_active{process="sequencer0"}', values: '1x60'}
      - {series: 'novara_synced_replicas{process="sequencer0"}', values: '5x60'}
      - {series: 'novara_active{process="sequencer1"}', values: '0x60'}
      - {series: 'novara_standby_ready{process="sequencer1"}', values: '1x60'}
      - {series: 'novara_final_step{process="sequencer0"}', values: '0+250x60'}
      - {series: 'novara_replica_state{process="replica0"}', values: '2x60'}
      - {series: 'novara_flushed_step{process="replica0"}', values: '0+250x60'}
      - {series: 'novara_replica_flushed_step{process="sequencer0", replica="0"}', values: '0+250x60'}
      - {series: 'novara_replica_state{process="replica1"}', values: '2x60'}
      - {series: 'novara_flushed_step{process="replica1"}', values: '0+250x60'}
      - {series: 'novara_replica_flushed_step{process="sequencer0", replica="1"}', values: '0+250x60'}
      - {series: 'novara_replica_state{process="replica2"}', values: '2x60'}
      - {series: 'novara_flushed_step{process="replica2"}', values: '0+250x60'}
      - {series: 'novara_replica_flushed_step{process="sequencer0", replica="2"}', values: '0+250x60'}
      - {series: 'novara_replica_state{process="replica3"}', values: '2x60'}
      - {series: 'novara_flushed_step{process="replica3"}', values: '0+250x12 3000x47'}
      - {series: 'novara_replica_flushed_step{process="sequencer0", replica="3"}', values: '0+250x12 3000x47'}
      - {series: 'novara_replica_state{process="replica4"}', values: '2x60'}
      - {series: 'novara_flushed_step{process="replica4"}', values: '0+250x12 3000x47'}
      - {series: 'novara_replica_flushed_step{process="sequencer0", replica="4"}', values: '0+250x12 3000x47'}
    promql_expr_test:
      - expr: group(ALERTS{alertstate="firing", alertname="NovaraNoSpareReplica"})
        eval_time: 4m
        exp_samples:
          - {labels: '{}', value: 1}
