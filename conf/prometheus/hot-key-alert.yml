# Example alerts on traffic. They need the job edgetopk-rankings, and `edgetopk rankings create hot --window 5m`.
groups:
  - name: edgetopk-traffic
    rules:
      # A lost site is excluded only while it blocks the ranking. Otherwise it is stale, and its events leave the window.
      # The rules below test this at two times, so that a site that is stale for a moment holds back no alert.
      - record: ranking_site:edgetopk_absent
        expr: max by (ranking, site) (edgetopk_ranking_site_excluded{ranking="hot"} or edgetopk_ranking_site_stale{ranking="hot"})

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

      # It compares a lower bound with an upper bound, so the factor is proved. A key that was not ranked had at most the count of the last
      # ranked one. A young ranking's window was still filling, and a site that has since returned made the earlier counts too low.
      - alert: EdgetopkKeySurge
        expr: |
          max by (ranking, key) (max_over_time(edgetopk_key_count_min{ranking="hot"}[2m]))
            > 3 * (max by (ranking, key) (max_over_time(edgetopk_key_count_max{ranking="hot"}[10m] offset 10m))
              or 0 * max by (ranking, key) (max_over_time(edgetopk_key_count_min{ranking="hot"}[2m]))
                + on (ranking) group_left min by (ranking) (edgetopk_key_count_max{ranking="hot"} offset 10m))
            and on (ranking, key) max_over_time(edgetopk_key_share[2m]) > 0.01
            and on (ranking) edgetopk_ranking_total_weight offset 20m > 0
            unless on (ranking) edgetopk_ranking_site_excluded offset 10m
            unless on (ranking) (ranking_site:edgetopk_absent offset 15m and ranking_site:edgetopk_absent offset 12m
              unless ranking_site:edgetopk_absent)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.key }} had {{ $value | humanize }} requests within 5 minutes, over three times as many as before."

      # A key that moves between ranks 10 and 11 is not new, because the scrape has 20. The alert ends 5 minutes after the key's first scrape.
      # A site's loss raises other keys, and its return raises its own, for up to a window and those 5 minutes.
      - alert: EdgetopkNewEntrant
        expr: |
          min by (ranking, key) (min_over_time(edgetopk_key_rank{ranking="hot"}[2m])) <= 10
            unless on (ranking, key) count_over_time(edgetopk_key_rank[1h] offset 5m)
            and on (ranking) edgetopk_ranking_total_weight offset 65m > 0
            unless on (ranking) max_over_time(edgetopk_ranking_site_excluded[2m])
            unless on (ranking) (ranking_site:edgetopk_absent and ranking_site:edgetopk_absent offset 1m
              unless ranking_site:edgetopk_absent offset 12m)
            unless on (ranking) (ranking_site:edgetopk_absent offset 55m and ranking_site:edgetopk_absent offset 12m
              unless ranking_site:edgetopk_absent)
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.key }} is new at rank {{ $value }}."
