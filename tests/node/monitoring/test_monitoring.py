"""Metrics, logs and alert rules, with a real Prometheus."""

import json
import os
import signal
import socket
import ssl
import subprocess
import sys
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from urllib.parse import quote

import numpy as np
import pytest

from benchmarks.inspection import scrape_metrics
from geltrun.lab.supervisor.local_run import reserve_loopback_ports
from geltrun.model.errors import InputError
from geltrun.model.events import LinkLoadChanged
from geltrun.node.inventory import read_inventory
from geltrun.node.metrics import Metric, format_metric_table
from geltrun.node.monitoring.event_metrics import MonitoredEventLog
from geltrun.ops.formats.inventory_csv import read_inventory_csv
from geltrun.storage.run_directory import RunDirectory
from tests.bottleneck_network import NODES, B, C, start_tls_cluster
from tests.commands import read_process_ids, wait_until
from tests.programs import require_program

REPOSITORY = Path(__file__).parents[3]
RULES_PATH = REPOSITORY / "etc/prometheus/alerts.yml"


@contextmanager
def start_prometheus(cluster_directory, tmp_path):
    """Run the sample configuration at a shorter interval, and yield a function that queries it."""

    def query_labels(expression):
        connection = HTTPConnection(entry.address)
        try:
            connection.request("GET", f"/api/v1/query?query={quote(expression)}")
        except ConnectionRefusedError:
            return []
        with connection.getresponse() as response:
            results = json.load(response)["data"]["result"] if response.status != 503 else []
        return [result["metric"] for result in results]

    configuration = RULES_PATH.with_name("prometheus.yml").read_text().replace("15s", "500ms")
    configuration = configuration.replace("/var/lib/geltrun/node", str(cluster_directory))
    (tmp_path / "prometheus.yml").write_text(configuration.replace("alerts.yml", str(RULES_PATH)))
    with reserve_loopback_ports(NODES[:1]) as inventory:
        entry = inventory.get_entry(NODES[0])
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
        command.append(f"--web.listen-address={entry.address}")
        with subprocess.Popen(command, cwd=tmp_path) as process:
            try:
                yield query_labels
            finally:
                process.kill()


def test_prometheus_scrapes_every_node_and_alerts_on_an_unresponsive_controller(tmp_path):
    require_program("prometheus")
    with start_tls_cluster(tmp_path) as directory, start_prometheus(directory, tmp_path) as query:
        wait_until(lambda: len(query("up == 1")) == len(NODES))
        # This scenario has no traffic classes, and no live traffic.
        expected_names = {m.exported_name for m in Metric if "traffic_class" not in m.label_names}
        expected_names -= {m.exported_name for m in Metric if m.name.startswith("SHADOW_")}
        wait_until(
            lambda: expected_names <= {item["__name__"] for item in query('{job="geltrun"}')}
        )
        (full_link,) = wait_until(lambda: query("geltrun_link_utilization_ratio > 0.9"))
        assert (full_link["site"], full_link["neighbour"]) == (B, C)
        wait_until(lambda: query("slice:geltrun_rate_limited:ratio5m > 0.55 < 0.65"))
        for node in ("router-1", "controller-0"):
            text = scrape_metrics(RunDirectory(directory), node)
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

        wait_until(lambda: not query('ALERTS{alertstate="firing"}'))
        os.kill(read_process_ids(directory)["controller-1"], signal.SIGSTOP)
        alert = 'ALERTS{alertname="GeltrunControllerSilent", alertstate="firing"}'
        wait_until(lambda: [labels["slice"] for labels in query(alert)] == ["1"])
        node = wait_until(lambda: query('geltrun_router_lease_state{state="safe"} == 1'))[0]["node"]
        lines = map(json.loads, (directory / "nodes" / node / "node.log").read_text().splitlines())
        changes = [line for line in lines if line["message"] == "ForwardingChanged"]
        assert (changes[-1]["node"], changes[-1]["kind"]) == (node, "safe")


def test_metrics_need_a_reader_certificate_and_an_idle_client_blocks_nobody(tmp_path):
    def connect_idle_client():
        return idle_client.connect_ex((entry.host, entry.metrics_port)) == 0

    with start_tls_cluster(tmp_path) as root, socket.socket() as idle_client:
        directory = RunDirectory(root)
        entry = read_inventory(directory.inventory_path).entries["router-0"]
        wait_until(connect_idle_client)
        assert "geltrun_cycle_seconds 1.5" in scrape_metrics(directory, "router-0")
        assert "may not read metrics" in scrape_metrics(directory, "router-0", "router-1")
        anonymous_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        anonymous_tls.check_hostname = False
        anonymous_tls.load_verify_locations(directory.certificate_directory / "authority.pem")
        for connection in (
            HTTPConnection(entry.host, entry.metrics_port),
            HTTPSConnection(entry.host, entry.metrics_port, context=anonymous_tls),
        ):
            with pytest.raises((ConnectionError, ssl.SSLError)):
                connection.request("GET", "/metrics")
                connection.getresponse()


def test_alert_rules_pass_promtool():
    cases_path = Path(__file__).with_name("alerts_test.yml")
    subprocess.run([require_program("promtool"), "test", "rules", cases_path], check=True)


def test_policer_drops_between_two_scrapes_are_counted(tmp_path):
    log = MonitoredEventLog(tmp_path / "router-0.events")
    for time_s, drop_gbps in ((10.0, 8.0), (12.0, 0.0)):
        drops_gbps = np.array([[0.0], [drop_gbps]])
        log.append(LinkLoadChanged(time_s, np.array([100.0]), drops_gbps, drops_gbps, 0.0))
    metric = Metric.ROUTER_POLICER_DROPPED_BYTES_TOTAL
    assert [sample.value for sample in log.collect_samples() if sample.metric is metric] == [0, 2e9]


@pytest.mark.parametrize("ports", ["3,1", "3,2", "2,4", "3,3"])
def test_a_metrics_port_must_be_unused(tmp_path, ports):
    path = tmp_path / "inventory.csv"
    header = "node,host,data_directory,port,metrics_port"
    path.write_text(f"{header}\ncontroller-0,a,x,1,2\ncontroller-1,a,y,{ports}\n")
    with pytest.raises(InputError, match=r"row 3.*does not use on a"):
        read_inventory_csv(path, NODES[:2])


def test_the_manual_has_the_generated_metric_table():
    assert format_metric_table() in (REPOSITORY / "docs/reference/metrics.md").read_text()


def test_a_router_process_loads_no_numerical_library_but_numpy():
    code = "import sys, geltrun.lab.supervisor.preload; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "prometheus_client" in modules
    assert not {"numba", "scipy", "networkx"} & set(modules)
