# An example. The alert rules and the dashboard need these two job names. The label `cluster` keeps
# several file systems apart.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tetherfs-server
    static_configs:
      - targets: ["127.0.0.1:9701", "127.0.0.1:9702", "127.0.0.1:9703"]
        labels: {cluster: main}
  - job_name: tetherfs-mount
    static_configs:
      - targets: ["127.0.0.1:9700"]
        labels: {cluster: main}
