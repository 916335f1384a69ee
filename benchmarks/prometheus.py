"""A real Prometheus on loopback, which scrapes an exporter of byte counters."""

import asyncio
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import prometheus_client

from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.errors import RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.client import CounterQuery

METRIC_NAME = "policy_bytes_total"
LABEL_NAMES = ("ingress", "egress", "queue")
Labels = tuple[str, ...]


class Exporter:
    def __init__(self, rate_gbps: dict[Labels, float]) -> None:
        self.rate_gbps = dict(rate_gbps)  # a caller may add, change and delete series
        self._byte_counts: dict[Labels, float] = {}
        self._collected_at_s = time.time() - 1000
        self._lock = threading.Lock()

    def reset_counters(self) -> None:
        with self._lock:
            self._byte_counts.clear()

    def collect(self) -> list[prometheus_client.Metric]:
        """Samples have timestamps, so a late scrape on a busy machine does not change a rate."""
        family = prometheus_client.core.CounterMetricFamily(METRIC_NAME, "", labels=LABEL_NAMES)
        with self._lock:
            now_s = round(time.time(), 3) + 0.0005  # The exposition truncates to milliseconds.
            elapsed_s, self._collected_at_s = now_s - self._collected_at_s, now_s
            for labels, rate_gbps in self.rate_gbps.copy().items():
                increment = rate_gbps * elapsed_s * BYTES_PER_GIGABIT
                self._byte_counts[labels] = self._byte_counts.get(labels, 0.0) + increment
                family.add_metric(labels, self._byte_counts[labels], timestamp=now_s)
        return [family]


class Prometheus:
    def __init__(self, directory: Path, port: int) -> None:
        self._directory = directory
        self._address = f"127.0.0.1:{port}"
        self.url = f"http://{self._address}"

    def start_process(self) -> None:
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
        command += [f"--web.listen-address={self._address}", "--log.level=error"]
        self._process = subprocess.Popen(command, cwd=self._directory)

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def wait_for_samples(self, sample_count: int = 4) -> None:
        query = CounterQuery(self.url, METRIC_NAME)
        while self._process.poll() is None:
            with suppress(RunError):
                series, _ = asyncio.run(query.fetch_series(window_s=300))
                if series and len(series[0].values) >= sample_count:
                    return
            time.sleep(0.2)
        raise RunError(f"prometheus exited with code {self._process.returncode}")

    def list_shadow_options(self) -> list[str]:
        labels = ["--source-label", LABEL_NAMES[0], "--target-label", LABEL_NAMES[1]]
        return ["--prometheus", self.url, "--query", METRIC_NAME, *labels]


@contextmanager
def start_prometheus(
    directory: Path, exporter: Exporter, scrape_interval_ms: int
) -> Iterator[Prometheus]:
    registry = prometheus_client.CollectorRegistry()
    registry.register(exporter)
    server, _ = prometheus_client.start_http_server(0, "127.0.0.1", registry)
    job = {
        "job_name": "routers",
        "scrape_interval": f"{scrape_interval_ms}ms",
        "static_configs": [{"targets": [f"127.0.0.1:{server.server_port}"]}],
    }
    (directory / "prometheus.yml").write_bytes(msgspec.json.encode({"scrape_configs": [job]}))
    node = NodeId(Role.REPLAYER, 0)
    with server, reserve_loopback_ports([node]) as inventory:
        prometheus = Prometheus(directory, inventory.get_entry(node).port)
        prometheus.start_process()
        try:
            prometheus.wait_for_samples()
            yield prometheus
        finally:
            prometheus.kill_process()
            server.shutdown()
