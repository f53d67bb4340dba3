# Scrapes a cluster that runs the example configuration files. The alert rules select these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - hot-key-alert.yml

scrape_configs:
  # The coordinators' metrics include each site's staleness and lag.
  - job_name: edgetopk-coordinator
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/edgetopk-ca.crt
    authorization: &authorization
      credentials_file: /etc/prometheus/edgetopk-read.token
    static_configs: &coordinators
      - targets: [c1.example.org:7000, c2.example.org:7000, c3.example.org:7000]

  # Keys become label values, so name only rankings whose keys Prometheus may store: none by client address, for example.
  # Each key that enters a ranking starts new series, so this takes only the 20 that the Grafana panel shows.
  - job_name: edgetopk-rankings
    metrics_path: /metrics/rankings
    params: {ranking: ["default,hot"], limit: ["20"]}
    scheme: https
    tls_config: *tls
    authorization: *authorization
    static_configs: *coordinators

  # One scrape costs more bytes than a site's reports, so run the other jobs on the site's own machines. For a node that
  # listens on another address with https=true, copy scheme, tls_config and authorization from above.
  - job_name: edgetopk-site
    static_configs:
      - targets: [127.0.0.1:7100]

  - job_name: edgetopk-ship
    static_configs:
      - targets: [127.0.0.1:7300]

  # Remove this job on a machine without a mirror.
  - job_name: edgetopk-mirror
    static_configs:
      - targets: [127.0.0.1:7200]
