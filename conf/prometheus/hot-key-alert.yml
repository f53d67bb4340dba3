# An example alert on traffic. It needs the job edgetopk-rankings, and `edgetopk rankings create hot --window 5m`.
groups:
  - name: edgetopk-traffic
    rules:
      # The metrics follow the current view, so this also fires while sites are down. Counts then fall and rise with the
      # scope, so the maximum over two minutes keeps the alert from resolving and firing again.
      # count_min is a proved lower bound, so the alert is never false. 30 million in 5 minutes is 100,000 a second.
      - alert: EdgetopkHotKey
        expr: max by (ranking, key) (max_over_time(edgetopk_key_count_min{ranking="hot"}[2m])) > 30e6
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.key }} had {{ $value | humanize }} requests within 5 minutes."
