# Scrapes the diagnostics port of each node in docs/operations/deployment.md. The nodes need --allow-plain-http.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: logvec
    authorization:
      credentials_file: /etc/logvec/admin-key
    static_configs:
      - targets: ["10.0.0.1:9100", "10.0.0.2:9100", "10.0.0.3:9100", "10.0.0.4:9100", "10.0.0.5:9100"]
