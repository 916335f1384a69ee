# Scrapes the cluster whose directory is /var/lib/geltrun/node. See docs/guides/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: geltrun
    file_sd_configs:
      - files: [/var/lib/geltrun/node/prometheus-targets.json]
    # Remove scheme and tls_config for a cluster without certificates.
    scheme: https
    tls_config:
      server_name: geltrun-node
      ca_file: /var/lib/geltrun/node/certificates/authority.pem
      cert_file: /var/lib/geltrun/node/certificates/observer.pem
      key_file: /var/lib/geltrun/node/certificates/observer.key
