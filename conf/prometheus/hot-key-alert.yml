# An example alert on traffic. It needs the job edgetopk-rankings, and `edgetopk rankings create hot --window 5m`.
groups:
  - name: edgetopk-traffic
    rules:
      # The metrics follow the current view, so this also fires while sites are down. Counts then fall and rise with the
      # scope, so the maximum over two minutes keeps the alert from resolving and firing again.
      # While a site is excluded, the maximum covers 5 more minutes, during which its events are still in the window.
      # count_min is a proved lower bound over the answer's window, which can be a step and 2 s longer than 5 minutes, and
      # longer at a stale site. 30 million in 5 minutes is 100,000 a second.
      - alert: EdgetopkHotKey
        expr: |
          max by (ranking, key) (max_over_time(edgetopk_key_count_min{ranking="hot"}[2m])) > 30e6
            or (max by (ranking, key) (max_over_time(edgetopk_key_count_min{ranking="hot"}[7m])) > 30e6
              and on (ranking, key) max_over_time(ALERTS{alertname="EdgetopkHotKey"}[2m])
              and on (ranking) max_over_time(edgetopk_ranking_site_excluded[2m]))
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.key }} had {{ $value | humanize }} requests within 5 minutes."
