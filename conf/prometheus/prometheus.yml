# Scrapes a secured cluster. The alert rules select the three job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The coordinators' metrics include each site's staleness and lag.
  - job_name: edgetopk-coordinator
    scheme: https
    tls_config: &tls
      ca_file: /etc/prometheus/edgetopk-ca.crt
    authorization: &authorization
      credentials_file: /etc/prometheus/edgetopk-read.token
    static_configs:
      - targets: [c1.example.org:7000, c2.example.org:7000, c3.example.org:7000]

  # One scrape costs more bytes than a site's reports. Run these two jobs inside each site, not over a metered link.
  - job_name: edgetopk-site
    scheme: https
    tls_config: *tls
    authorization: *authorization
    static_configs:
      - targets: [s1.example.org:7100]

  - job_name: edgetopk-mirror
    scheme: https
    tls_config: *tls
    authorization: *authorization
    static_configs:
      - targets: []
