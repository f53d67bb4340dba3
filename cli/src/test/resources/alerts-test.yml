# Unit tests of the alert rules, for "promtool test rules".
rule_files:
  - ../../../../conf/prometheus/alerts.yml

tests:
  - name: the state of a follower that is cut off raises no alert on the answer
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c2"}', values: 0x30}
      - {series: 'edgetopk_raft_available{instance="c2"}', values: 0x30}
      - {series: 'edgetopk_answer_status{instance="c2", status="blocked"}', values: 1x30}
      - {series: 'edgetopk_answer_site_stale{instance="c2", site="s1"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="EdgetopkReplicaUnavailable", instance="c2"}', value: 1}

  - name: every coordinator is down
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="EdgetopkNoLeader"}', value: 1}
          - {labels: '{alertname="EdgetopkNodeDown", instance="c1"}', value: 1}

  - name: the cluster is not initialized
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_answer_version{instance="c1"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="EdgetopkNoAnswer"}', value: 1}

  - name: a lost site blocks the ranking
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_answer_status{instance="c1", status="blocked"}', values: 0 1 0 1x27}
      - {series: 'edgetopk_answer_site_stale{instance="c1", site="s1"}', values: 0 1x29}
      - {series: 'edgetopk_answer_site_stale{instance="c1", site="s2"}', values: 0x30}
      - {series: 'edgetopk_sites{instance="c1", state="log_lost"}', values: 0x5 1x24}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="EdgetopkRankingBlocked"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteStale", site="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteLogLost"}', value: 1}

  - name: flat traffic and repeated elections
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_wan_bytes_sent_total{instance="c1"}', values: 0+60000x30}
      - {series: 'edgetopk_wan_bytes_received_total{instance="c1"}', values: 0+1200000x30}
      - {series: 'edgetopk_sites{instance="c1", state="active"}', values: 2x30}
      - {series: 'edgetopk_raft_term{instance="c1"}', values: 1+1x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EdgetopkWanCostHigh"}', value: 1}
          - {labels: '{alertname="EdgetopkFrequentElections"}', value: 1}

  - name: a site with a few rejected records is healthy
    interval: 1m
    input_series:
      - {series: 'edgetopk_site_rejected_records_total{instance="s1"}', values: 0+500x30}
      - {series: 'edgetopk_site_watermark{instance="s1"}', values: 0+100000x30}
      - {series: 'edgetopk_certificate_expiry_timestamp_seconds{instance="s1"}', values: 9000000x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: a site with every problem
    interval: 1m
    input_series:
      - {series: 'edgetopk_site_ready{instance="s1"}', values: 0x30}
      - {series: 'edgetopk_site_disk_full{instance="s1"}', values: 1x30}
      - {series: 'edgetopk_http_responses_total{job="edgetopk-site", instance="s1", status="429"}', values: 0+10x30}
      - {series: 'edgetopk_site_rejected_records_total{instance="s1"}', values: 0+2000x30}
      - {series: 'edgetopk_site_watermark{instance="s1"}', values: 0+100000x30}
      - {series: 'edgetopk_site_expired_events_total{instance="s1"}', values: 0+1x30}
      - {series: 'edgetopk_site_mirror_in_sync{instance="s1", mirror="m1:7201"}', values: 0x30}
      - {series: 'edgetopk_certificate_expiry_timestamp_seconds{instance="s1"}', values: 900000x30}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EdgetopkSiteRefusingEvents", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteDiskFull", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteOverloaded", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkRecordsRejected", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkEventsExpired", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkMirrorBehind", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkCertificateExpiring", instance="s1"}', value: 1}
