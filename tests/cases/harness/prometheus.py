"""Prometheus, an exporter of counters, and ``geltrun shadow`` on top of them."""

import json
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.cluster import Cluster
from harness.monitored_cluster import write_links
from harness.workspace import (
    BYTES_PER_GIGABIT,
    CHECKOUT,
    GELTRUN,
    HarnessError,
    fetch_text,
    require_condition,
)

ALERT_RULES = CHECKOUT / "etc/prometheus/alerts.yml"


class Prometheus:
    def __init__(
        self, workspace, scrape_configs, interval_s=1, rule_files=(), name="prometheus", **extra
    ):
        self.workspace, self.name, self.port = workspace, name, workspace.allocate_port()
        self.url, interval = f"http://127.0.0.1:{self.port}", f"{round(interval_s * 1000)}ms"
        config = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": list(map(str, rule_files)),
            "scrape_configs": scrape_configs,
            **extra,
        }
        (workspace.root / f"{name}.yml").write_text(json.dumps(config))
        self.start()

    @classmethod
    def monitor_cluster(cls, workspace, directory, interval_s=2):
        discovery = [{"files": [str(directory / "prometheus-targets.json")]}]
        scrape_configs = [{"job_name": "geltrun", "file_sd_configs": discovery}]
        prometheus = cls(workspace, scrape_configs, interval_s, [ALERT_RULES], "monitor")
        require_condition(lambda: prometheus.run_query("up"), 60, "the first scrape")
        return prometheus

    @classmethod
    def scrape_exporter(cls, workspace, exporter, **options):
        targets = [{"targets": [f"127.0.0.1:{exporter.port}"]}]
        prometheus = cls(workspace, [{"job_name": "routers", "static_configs": targets}], **options)
        query = f'count_over_time(up{{instance="127.0.0.1:{exporter.port}"}}[1m]) > 5'
        require_condition(lambda: prometheus.run_query(query), 60, "6 scrapes")
        return prometheus

    def start(self):
        self.process = self.workspace.start_process(
            self.name,
            [
                "prometheus",
                f"--config.file={self.name}.yml",
                f"--storage.tsdb.path={self.name}-tsdb",
                f"--web.listen-address=127.0.0.1:{self.port}",
            ],
        )
        require_condition(lambda: fetch_text(f"{self.url}/-/ready"), 40, "Prometheus")

    def run_query(self, expression):
        url = f"{self.url}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        return json.loads(fetch_text(url))["data"]["result"]

    def list_alerts(self, state="firing"):
        results = self.run_query(f'ALERTS{{alertstate="{state}"}}')
        return sorted({result["metric"]["alertname"] for result in results})


class Exporter:
    """Serves ``policy_bytes_total``. ``list_series(time_s)`` yields (labels, gigabits sent)."""

    def __init__(self, workspace, list_series):
        self.port, self._started_at_s = workspace.allocate_port(), time.monotonic()
        read_time = self.read_time

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                lines, timestamp_ms = [], round(time.time() * 1000)
                for labels, gigabits in list_series(read_time()):
                    text = ",".join(f'{name}="{value}"' for name, value in labels.items())
                    value = 1e15 + gigabits * BYTES_PER_GIGABIT
                    lines.append(f"policy_bytes_total{{{text}}} {value:.0f} {timestamp_ms}\n")
                self.send_response(200)
                self.end_headers()
                self.wfile.write("".join(lines).encode())

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer(("127.0.0.1", self.port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def read_time(self):
        return time.monotonic() - self._started_at_s


class Shadow(Cluster):
    """``geltrun shadow`` with one slice and polls of 1 s."""

    def __init__(self, workspace, links, prometheus, cycle_s=4, options=()):
        super().__init__(workspace)
        self.directory = workspace.root / "shadow"
        write_links(workspace.root / "links.csv", links)
        self.arguments = [
            GELTRUN,
            "shadow",
            "links.csv",
            "--output",
            "shadow",
            "--prometheus",
            prometheus.url,
            "--query",
            "policy_bytes_total",
            "--slices",
            1,
            "--cycle-seconds",
            cycle_s,
            "--poll-seconds",
            1,
            "--history-hours",
            0.002,
            *options,
        ]
        self.start()

    def start(self):
        (output := self.workspace.get_output_path("shadow")).unlink(missing_ok=True)
        self.process = self.workspace.start_process("shadow", self.arguments)
        require_condition(
            lambda: "Gbps offered" in output.read_text() or self.process.poll() is not None,
            150,
            "the first shadow sample",
        )
        if self.process.poll() is not None:
            raise HarnessError(f"shadow exited: {output.read_text()[-900:]}")

    def fetch_offered_gbps(self, source_index, target_index):
        return float(
            self.fetch_state(f"router-{source_index}").offered_gbps[..., target_index].sum()
        )
