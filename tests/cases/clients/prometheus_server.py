"""A Prometheus that scrapes a cluster without certificates and evaluates the shipped rules."""

import json
import urllib.parse
from pathlib import Path

import harness

ALERT_RULES = Path(__file__).resolve().parents[3] / "etc/prometheus/alerts.yml"


class Prometheus:
    def __init__(self, cluster):
        workspace, self._port = cluster.workspace, cluster.workspace.allocate_port()
        discovery = [{"files": [str(cluster.directory / "prometheus-targets.json")]}]
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
            "rule_files": [str(ALERT_RULES)],
            "scrape_configs": [{"job_name": "geltrun", "file_sd_configs": discovery}],
        }
        (workspace.root / "prometheus.yml").write_text(json.dumps(config))
        arguments = ["prometheus", f"--web.listen-address=127.0.0.1:{self._port}"]
        arguments += "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"
        workspace.start_process("prometheus", arguments)
        harness.wait_until(lambda: self.run_query("up"), 60, "the first scrape")

    def run_query(self, query):
        url = f"http://127.0.0.1:{self._port}/api/v1/query?query={urllib.parse.quote(query)}"
        return json.loads(harness.fetch_text(url))["data"]["result"]

    def list_firing_alerts(self):
        return {row["metric"]["alertname"] for row in self.run_query('ALERTS{alertstate="firing"}')}
