# Alert rules for one edgetopk cluster. docs/monitoring.md says what to do about each.
groups:
  - name: edgetopk-answer
    rules:
      # A follower that is cut off keeps its old state, so the answer's alerts read the leader only.
      - record: instance:edgetopk_serving_leader
        expr: edgetopk_raft_leader == 1 and edgetopk_raft_available == 1

      - alert: EdgetopkNoLeader
        expr: count(up{job="edgetopk-coordinator"}) unless count(instance:edgetopk_serving_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so no ranking can be read.

      - alert: EdgetopkNoAnswer
        expr: >
          count(edgetopk_answer_version == 0 and on (instance) instance:edgetopk_serving_leader
            unless on (instance) edgetopk_ranking_status == 1)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The cluster has published nothing. It waits for init, or for the sites of a rebuild.

      - record: ranking:edgetopk_blocked
        expr: max by (ranking) (edgetopk_ranking_status{status="blocked"} == 1 and on (instance) instance:edgetopk_serving_leader)

      - alert: EdgetopkRankingBlocked
        expr: ranking:edgetopk_blocked
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Ranking {{ $labels.ranking }} cannot be proved over all sites. Its current view omits sites or ranks.

      - alert: EdgetopkRankingStalled
        expr: |
          ranking:edgetopk_blocked
            unless on (ranking) (edgetopk_ranking_advancing == 1 and on (instance) instance:edgetopk_serving_leader)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Ranking {{ $labels.ranking }} is blocked and its current view does not advance, so alerts on its keys cannot fire.

      - alert: EdgetopkRankingOmitsRecords
        expr: |
          sum by (ranking) (rate(edgetopk_ranking_events_total{outcome!="counted"}[5m]) and on (instance) instance:edgetopk_serving_leader)
            > on (ranking) max by (ranking) (rate(edgetopk_ranking_events_total{outcome="counted"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Most records lack a field of ranking {{ $labels.ranking }}, or are older than its window.

      # A blocked answer is stale at every site. These two metrics name only the sites that are at fault.
      - alert: EdgetopkSiteStale
        expr: max by (site) (edgetopk_site_unreachable + edgetopk_site_late > 0 and on (instance) instance:edgetopk_serving_leader)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Recent events of site {{ $labels.site }} may be missing from the rankings.

      # An unreachable site keeps its last value.
      - alert: EdgetopkSendersLagging
        expr: |
          max by (site) (edgetopk_answer_site_lagging_senders > 0 and on (instance) instance:edgetopk_serving_leader
            unless on (instance, site) edgetopk_site_unreachable == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Shippers of site {{ $labels.site }} that have stopped or are behind: {{ $value }}."

      # A site waits for its senders for up to an hour.
      - alert: EdgetopkPeriodOverdue
        expr: max by (ranking) (edgetopk_period_overdue_seconds > 3900 and on (instance) instance:edgetopk_serving_leader)
        labels: {severity: warning}
        annotations:
          summary: A period of ranking {{ $labels.ranking }} has no final answer, and the later ones wait for it.

      - alert: EdgetopkSiteForked
        expr: max by (site) (edgetopk_site_forked == 1 and on (instance) instance:edgetopk_serving_leader)
        labels: {severity: critical}
        annotations:
          summary: Two processes have run as site {{ $labels.site }}, and the events of one are not counted.

      - alert: EdgetopkSiteClockOffset
        expr: max by (site) (abs(edgetopk_site_clock_offset_seconds) > 0 and on (instance) instance:edgetopk_serving_leader)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The clock of site {{ $labels.site }} is {{ $value | humanizeDuration }} off the leader's.

      - alert: EdgetopkSiteLogLost
        expr: max(edgetopk_sites{state="log_lost"} > 0 and on (instance) instance:edgetopk_serving_leader)
        labels: {severity: critical}
        annotations:
          summary: "Sites that returned with an empty or rolled-back log, and refuse events: {{ $value }}."

      - alert: EdgetopkWanCostHigh
        expr: |
          sum(rate(edgetopk_wan_bytes_sent_total[5m]) + rate(edgetopk_wan_bytes_received_total[5m]))
            / max(edgetopk_sites{state="active"} > 0) > 8000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The mean site sends and receives {{ $value | humanize }}B/s. Traffic may have no skew.

  - name: edgetopk-nodes
    rules:
      - alert: EdgetopkNodeDown
        expr: up{job=~"edgetopk-(coordinator|site|mirror|ship)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."

      - alert: EdgetopkReplicaUnavailable
        expr: edgetopk_raft_available == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} has not caught up, or knows no leader.

      - alert: EdgetopkCoordinatorDiskLow
        expr: edgetopk_coordinator_disk_free_bytes < 2 ^ 30
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.instance }} has {{ $value | humanize1024 }}B of free disk, and stops serving at 64 MiB.

      - alert: EdgetopkFrequentElections
        # A replica with an empty or old disk jumps to the cluster's term without an election.
        expr: max(edgetopk_raft_term) - min_over_time(max(edgetopk_raft_term > 0)[15m:]) > 5
        labels: {severity: warning}
        annotations:
          summary: There were more than 5 elections in 15 minutes.

      - alert: EdgetopkCertificateExpiring
        expr: edgetopk_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate of {{ $labels.instance }} expires in less than 30 days.

      - alert: EdgetopkSiteCertificateExpiring
        expr: min by (site) (edgetopk_site_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of site {{ $labels.site }} expires in less than 30 days.

      - alert: EdgetopkReloadFailed
        expr: edgetopk_reload_failed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps its earlier files for {{ $labels.files }}, because the present ones are invalid."

  - name: edgetopk-ingest
    rules:
      - alert: EdgetopkSiteRefusingEvents
        expr: edgetopk_site_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.instance }} refuses events. Its /v1/status gives the reason.

      - alert: EdgetopkSiteDiskFull
        expr: edgetopk_site_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: Site {{ $labels.instance }} cannot write to its data directory.

      # A merge takes space and returns it, so the forecast follows the peaks. While space falls, the peak of the last 6 hours is
      # 6 hours old, and nine more such steps end two days from now.
      - alert: EdgetopkDiskFullInTwoDays
        expr: |
          max_over_time(edgetopk_disk_free_bytes[6h])
            < 9 * (max_over_time(edgetopk_disk_free_bytes[6h] offset 6h) - max_over_time(edgetopk_disk_free_bytes[6h]))
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: At its present growth, the disk of {{ $labels.instance }} is full within two days.

      - alert: EdgetopkSiteOverloaded
        expr: sum by (instance) (rate(edgetopk_http_responses_total{job="edgetopk-site", status="429"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.instance }} has answered 429 for 10 minutes.

      - alert: EdgetopkRecordsRejected
        expr: rate(edgetopk_site_rejected_records_total[5m]) > 0.01 * clamp_min(deriv(edgetopk_site_watermark[5m]), 1)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.instance }} rejects more than 1% of its records.

      - alert: EdgetopkRecordsUntimed
        expr: increase(edgetopk_site_untimed_records_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Site {{ $labels.instance }} counted records without a time at their arrival instead.

      - alert: EdgetopkMirrorBehind
        expr: edgetopk_site_mirror_in_sync == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Mirror {{ $labels.mirror }} of site {{ $labels.instance }} is not in sync.

  - name: edgetopk-shippers
    rules:
      - alert: EdgetopkShipperRejectsLines
        expr: rate(edgetopk_ship_rejected_lines_total[5m]) > 0.01 * rate(edgetopk_ship_counted_lines_total[5m])
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: More than 1% of the lines of shipper {{ $labels.instance }} do not match its format.

      - alert: EdgetopkShipperCannotSend
        expr: rate(edgetopk_ship_retries_total[2m]) > 0 and rate(edgetopk_ship_counted_lines_total[2m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Shipper {{ $labels.instance }} gets no acknowledgement from its site.

      - alert: EdgetopkShipperBehind
        expr: edgetopk_ship_backlog_bytes > 100e6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shipper {{ $labels.instance }} has {{ $value | humanize }}B of log left to send.

      - alert: EdgetopkShipperIdle
        expr: |
          rate(edgetopk_ship_counted_lines_total[15m]) + rate(edgetopk_ship_rejected_lines_total[15m])
            + rate(edgetopk_ship_retries_total[15m]) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Shipper {{ $labels.instance }} has read no line for 30 minutes.
