# Unit tests of the alert rules, for "promtool test rules".
rule_files:
  - ../../../../conf/prometheus/alerts.yml
  - ../../../../conf/prometheus/hot-key-alert.yml

tests:
  - name: the state of a follower that is cut off raises no alert on the answer
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c2"}', values: 0x30}
      - {series: 'edgetopk_raft_available{instance="c2"}', values: 0x30}
      - {series: 'edgetopk_ranking_status{instance="c2", ranking="default", status="blocked"}', values: 1x30}
      - {series: 'edgetopk_site_unreachable{instance="c2", site="s1"}', values: 1x30}
      - {series: 'edgetopk_site_late{instance="c2", site="s1"}', values: 0x30}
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

  - name: a cluster without the ranking default is healthy, also when a new replica learns the term
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_answer_version{instance="c1"}', values: 0x30}
      - {series: 'edgetopk_ranking_status{instance="c1", ranking="hot", status="live"}', values: 1x30}
      - {series: 'edgetopk_raft_term{instance="c1"}', values: 20x30}
      - {series: 'edgetopk_raft_term{instance="c2"}', values: 0x5 20x24}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a lost site blocks the ranking, and only that site is named
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_ranking_status{instance="c1", ranking="default", status="blocked"}', values: 0 1 0 1x27}
      - {series: 'edgetopk_ranking_advancing{instance="c1", ranking="default"}', values: 1x30}
      - {series: 'edgetopk_answer_site_stale{instance="c1", site="s1"}', values: 0 1x29}
      - {series: 'edgetopk_answer_site_stale{instance="c1", site="s2"}', values: 0 1x29}
      - {series: 'edgetopk_site_unreachable{instance="c1", site="s1"}', values: 0 1x29}
      - {series: 'edgetopk_site_unreachable{instance="c1", site="s2"}', values: 0x30}
      - {series: 'edgetopk_site_late{instance="c1", site="s1"}', values: 0x30}
      - {series: 'edgetopk_site_late{instance="c1", site="s2"}', values: 0x30}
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

  - name: a blocked ranking is critical only once its current view stops, and a stopped shipper is named
    interval: 1m
    input_series:
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_ranking_status{instance="c1", ranking="hot", status="blocked"}', values: 1x30}
      - {series: 'edgetopk_ranking_advancing{instance="c1", ranking="hot"}', values: 1x10 0x19}
      - {series: 'edgetopk_answer_site_lagging_senders{instance="c1", site="s1"}', values: 0x10 1x19}
    promql_expr_test:
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="EdgetopkRankingBlocked", severity="warning"}', value: 1}
      - expr: count by (alertname, severity, site) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="EdgetopkRankingBlocked", severity="warning"}', value: 1}
          - {labels: '{alertname="EdgetopkRankingStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="EdgetopkSendersLagging", severity="warning", site="s1"}', value: 1}

  - name: a period that cannot be proved
    interval: 1m
    input_series:
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x90}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x90}
      - {series: 'up{job="edgetopk-coordinator", instance="c1"}', values: 1x90}
      - {series: 'edgetopk_period_overdue_seconds{instance="c1", ranking="hourly"}', values: 0+60x90}
    promql_expr_test:
      - expr: count by (ranking) (ALERTS{alertname="EdgetopkPeriodOverdue"})
        eval_time: 62m
        exp_samples: []
      - expr: count by (ranking) (ALERTS{alertname="EdgetopkPeriodOverdue"})
        eval_time: 70m
        exp_samples:
          - {labels: '{ranking="hourly"}', value: 1}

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
      - {series: 'edgetopk_site_untimed_records_total{instance="s1"}', values: 0+1x30}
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
          - {labels: '{alertname="EdgetopkRecordsUntimed", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkMirrorBehind", instance="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkCertificateExpiring", instance="s1"}', value: 1}

  - name: a fork, a wrong clock, a late site, a full disk, a ranking without its field and a hot key
    interval: 1m
    input_series:
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x30}
      - {series: 'edgetopk_site_forked{instance="c1", site="s1"}', values: 1x30}
      - {series: 'edgetopk_site_clock_offset_seconds{instance="c1", site="s2"}', values: -60x30}
      - {series: 'edgetopk_site_unreachable{instance="c1", site="s3"}', values: 0x30}
      - {series: 'edgetopk_site_late{instance="c1", site="s3"}', values: 1x30}
      - {series: 'edgetopk_coordinator_disk_free_bytes{instance="c1"}', values: 500000000x30}
      - {series: 'edgetopk_ranking_events_total{instance="c1", ranking="a", outcome="counted"}', values: 0x30}
      - {series: 'edgetopk_ranking_events_total{instance="c1", ranking="a", outcome="skipped"}', values: 0+100x30}
      - {series: 'edgetopk_ranking_events_total{instance="c1", ranking="b", outcome="counted"}', values: 0+900x30}
      - {series: 'edgetopk_ranking_events_total{instance="c1", ranking="b", outcome="too_old"}', values: 0+5x30}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/a"}', values: 40000000x30}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/b"}', values: 1000x30}
    promql_expr_test:
      - expr: count by (alertname, site, ranking, key) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="EdgetopkSiteForked", site="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteClockOffset", site="s2"}', value: 1}
          - {labels: '{alertname="EdgetopkSiteStale", site="s3"}', value: 1}
          - {labels: '{alertname="EdgetopkCoordinatorDiskLow"}', value: 1}
          - {labels: '{alertname="EdgetopkRankingOmitsRecords", ranking="a"}', value: 1}
          - {labels: '{alertname="EdgetopkHotKey", ranking="hot", key="/a"}', value: 1}

  - name: a hot key stays alerted while the scope alternates, and resolves afterwards
    interval: 15s
    input_series:
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/a"}', values: 31e6 29e6 31e6 29e6 29e6x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="EdgetopkHotKey"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []

  - name: a site fails that has most requests of a hot key, and a stopped shipper
    interval: 1m
    input_series:
      - {series: 'edgetopk_raft_leader{instance="c1"}', values: 1x20}
      - {series: 'edgetopk_raft_available{instance="c1"}', values: 1x20}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/viral"}', values: 50e6x4 20e6x15}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/resolved"}', values: 50e6 20e6x19}
      - {series: 'edgetopk_ranking_site_excluded{instance="c1", ranking="hot", site="s2"}', values: _x5 1x15}
      - {series: 'edgetopk_site_unreachable{instance="c1", site="s2"}', values: 0x4 1x15}
      - {series: 'edgetopk_answer_site_lagging_senders{instance="c1", site="s2"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="EdgetopkHotKey", key="/viral"}', value: 1}
          - {labels: '{alertname="EdgetopkSendersLagging"}', value: 1}
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="EdgetopkHotKey", key="/viral"}', value: 1}
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="EdgetopkHotKey", key="/viral"}', value: 1}
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: []

  - name: shippers that are stopped, reject every line, cannot send, are idle or are healthy
    interval: 1m
    input_series:
      - {series: 'up{job="edgetopk-ship", instance="stopped"}', values: 0x40}
      - {series: 'edgetopk_ship_counted_lines_total{instance="rejecting"}', values: 0x40}
      - {series: 'edgetopk_ship_rejected_lines_total{instance="rejecting"}', values: 0+100x40}
      - {series: 'edgetopk_ship_retries_total{instance="rejecting"}', values: 0x40}
      - {series: 'edgetopk_ship_counted_lines_total{instance="refused"}', values: 0x40}
      - {series: 'edgetopk_ship_rejected_lines_total{instance="refused"}', values: 0x40}
      - {series: 'edgetopk_ship_retries_total{instance="refused"}', values: 0+9x40}
      - {series: 'edgetopk_ship_counted_lines_total{instance="idle"}', values: 0x40}
      - {series: 'edgetopk_ship_rejected_lines_total{instance="idle"}', values: 0x40}
      - {series: 'edgetopk_ship_retries_total{instance="idle"}', values: 0x40}
      - {series: 'edgetopk_ship_counted_lines_total{instance="healthy"}', values: 0+9000x40}
      - {series: 'edgetopk_ship_rejected_lines_total{instance="healthy"}', values: 0+1x40}
      - {series: 'edgetopk_ship_retries_total{instance="healthy"}', values: 0+1x40}
      - {series: 'edgetopk_ship_backlog_bytes{instance="refused"}', values: 0+50000000x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="EdgetopkNodeDown", instance="stopped"}', value: 1}
          - {labels: '{alertname="EdgetopkShipperRejectsLines", instance="rejecting"}', value: 1}
          - {labels: '{alertname="EdgetopkShipperCannotSend", instance="refused"}', value: 1}
          - {labels: '{alertname="EdgetopkShipperBehind", instance="refused"}', value: 1}
          - {labels: '{alertname="EdgetopkShipperIdle", instance="idle"}', value: 1}

  - name: a disk that loses 3 GB an hour is forecast two days ahead, and a merge or a window that fills is not
    interval: 10m
    input_series:
      # It is full after 100 hours.
      - {series: 'edgetopk_disk_free_bytes{instance="growing"}', values: 300000000000-500000000x400}
      # A merge takes 240 GB in 4 hours, and returns them.
      - {series: 'edgetopk_disk_free_bytes{instance="merging"}', values: 300000000000x280 300000000000-10000000000x24 300000000000x100}
      - {series: 'edgetopk_disk_free_bytes{instance="window"}', values: 300000000000-3000000000x6 282000000000x400}
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[51h]))
        eval_time: 51h
        exp_samples: []
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[53h]))
        eval_time: 53h
        exp_samples:
          - {labels: '{alertname="EdgetopkDiskFullInTwoDays", instance="growing"}', value: 1}

  - name: a site's certificate alerts once for all replicas, and an invalid file after a minute
    interval: 1m
    input_series:
      - {series: 'edgetopk_site_certificate_expiry_timestamp_seconds{instance="c1", site="s1"}', values: 2000000x5}
      - {series: 'edgetopk_site_certificate_expiry_timestamp_seconds{instance="c2", site="s1"}', values: 2000000x5}
      - {series: 'edgetopk_site_certificate_expiry_timestamp_seconds{instance="c1", site="s2"}', values: 3000000x5}
      - {series: 'edgetopk_reload_failed{instance="c1", files="node"}', values: 1x5}
      - {series: 'edgetopk_reload_failed{instance="c2", files="node"}', values: 0 0 0 0 0 1}
    promql_expr_test:
      - expr: count by (alertname, instance, site) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="EdgetopkSiteCertificateExpiring", site="s1"}', value: 1}
          - {labels: '{alertname="EdgetopkReloadFailed", instance="c1"}', value: 1}

  - name: a surge and a new entrant alert and resolve, and a small key, a steady key and a move from rank 11 do not
    interval: 1m
    input_series:
      - {series: 'edgetopk_ranking_total_weight{instance="c1", ranking="hot"}', values: 10000x100}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/steady"}', values: 2000x100}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/steady"}', values: 2000x100}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/steady"}', values: 0.2x100}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/steady"}', values: 1x100}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/surge"}', values: 500x69 1600x30}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/surge"}', values: 500x69 1600x30}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/surge"}', values: 0.05x69 0.16x30}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/surge"}', values: 2x100}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/new"}', values: _x70 900x30}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/new"}', values: _x70 900x30}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/new"}', values: _x70 0.09x30}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/new"}', values: _x70 3x30}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/eleventh"}', values: 90x69 200x30}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/eleventh"}', values: 90x69 200x30}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/eleventh"}', values: 0.009x69 0.02x30}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/eleventh"}', values: 11x69 10x30}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/small"}', values: 20x69 80x30}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/small"}', values: 20x69 80x30}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/small"}', values: 0.002x69 0.008x30}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/small"}', values: 20x100}
    promql_expr_test:
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 69m
        exp_samples: []
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 71m
        exp_samples:
          - {labels: '{alertname="EdgetopkKeySurge", key="/surge"}', value: 1}
          - {labels: '{alertname="EdgetopkKeySurge", key="/new"}', value: 1}
          - {labels: '{alertname="EdgetopkNewEntrant", key="/new"}', value: 1}
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 85m
        exp_samples: []

  - name: the keys of a young ranking neither surge nor enter
    interval: 1m
    input_series:
      - {series: 'edgetopk_ranking_total_weight{instance="c1", ranking="hot"}', values: 100+2000x4 10000x20}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/a"}', values: 10+200x4 1000x20}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/a"}', values: 10+200x4 1000x20}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/a"}', values: 0.1x25}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/a"}', values: 1x25}
    promql_expr_test:
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []

  - name: a key that a site's absence raises is no entrant, and one that its return raises is no surge
    interval: 1m
    input_series:
      - {series: 'edgetopk_ranking_total_weight{instance="c1", ranking="hot"}', values: 10000x110}
      - {series: 'edgetopk_ranking_site_excluded{instance="c1", ranking="hot", site="s2"}', values: _x70 1x29 stale}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/regional"}', values: 4000x69 1000x29 4000x10}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/regional"}', values: 4000x69 1000x29 4000x10}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/regional"}', values: 0.4x110}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/regional"}', values: 1x110}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/other"}', values: _x70 20x29 stale}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/other"}', values: _x70 20x29 stale}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/other"}', values: _x70 0.002x29 stale}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/other"}', values: _x70 10x29 stale}
    promql_expr_test:
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 71m
        exp_samples: []
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 102m
        exp_samples: []

  - name: a site that is only stale raises no alert as its events leave the window, or when it returns
    interval: 1m
    input_series:
      - {series: 'edgetopk_ranking_total_weight{instance="c1", ranking="hot"}', values: 10000x170}
      - {series: 'edgetopk_ranking_site_stale{instance="c1", ranking="hot", site="s2"}', values: _x70 1x79 stale}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/regional"}', values: 4000x73 1000x75 4000x20}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/regional"}', values: 4000x73 1000x75 4000x20}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/regional"}', values: 0.4x170}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/regional"}', values: 1x170}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/only-s2"}', values: 900x73 stale _x75 900x20}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/only-s2"}', values: 900x73 stale _x75 900x20}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/only-s2"}', values: 0.09x73 stale _x75 0.09x20}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/only-s2"}', values: 2x73 stale _x75 2x20}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/other"}', values: _x74 20x75 stale}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/other"}', values: _x74 20x75 stale}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/other"}', values: _x74 0.002x75 stale}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/other"}', values: _x74 10x75 stale}
    promql_expr_test:
      - expr: count by (alertname, key) (count_over_time(ALERTS{alertstate="firing"}[170m]))
        eval_time: 170m
        exp_samples: []

  - name: a site that stays down, and one that is stale for a moment, hold back no alert
    interval: 1m
    input_series:
      - {series: 'edgetopk_ranking_total_weight{instance="c1", ranking="hot"}', values: 10000x170}
      - {series: 'edgetopk_ranking_site_stale{instance="c1", ranking="hot", site="s2"}', values: 1x170}
      - {series: 'edgetopk_ranking_site_stale{instance="c1", ranking="hot", site="s3"}', values: _x59 1 stale _x10 1 stale}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/last"}', values: 20x170}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/last"}', values: 20x170}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/last"}', values: 0.002x170}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/last"}', values: 20x170}
      - {series: 'edgetopk_key_count_min{instance="c1", ranking="hot", key="/new"}', values: _x70 900x30}
      - {series: 'edgetopk_key_count_max{instance="c1", ranking="hot", key="/new"}', values: _x70 900x30}
      - {series: 'edgetopk_key_share{instance="c1", ranking="hot", key="/new"}', values: _x70 0.09x30}
      - {series: 'edgetopk_key_rank{instance="c1", ranking="hot", key="/new"}', values: _x70 3x30}
    promql_expr_test:
      - expr: count by (alertname, key) (ALERTS{alertstate="firing"})
        eval_time: 71m
        exp_samples:
          - {labels: '{alertname="EdgetopkKeySurge", key="/new"}', value: 1}
          - {labels: '{alertname="EdgetopkNewEntrant", key="/new"}', value: 1}
