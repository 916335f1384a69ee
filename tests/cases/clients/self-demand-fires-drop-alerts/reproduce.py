"""A cluster that carries all traffic between its sites raises no alert on drops.

One site has traffic to itself, which --control omits. An alert counts if it is pending after
50 s of constant traffic; with --until-firing, only once it fires.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, fetch_text, print_log, run_reproduction

ALERTS_PATH = Path(__file__).resolve().parents[4] / "etc/prometheus/alerts.yml"
LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = {("a", "b", "interactive"): 10.0, ("b", "c", "default"): 20.0}
SELF_TRAFFIC = {("a", "a", "interactive"): 0.2, ("b", "b", "default"): 3.0}
WAIT_S, STATE = (660, "firing") if "--until-firing" in sys.argv else (50, "pending")


def check_promise(workspace):
    traffic = TRAFFIC | ({} if IS_CONTROL else SELF_TRAFFIC)
    cluster = MonitoredCluster(workspace, LINKS, [traffic] * 10)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(5)
    targets = {"files": [str(cluster.directory / "prometheus-targets.json")]}
    configuration = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(ALERTS_PATH)],
        "scrape_configs": [{"job_name": "geltrun", "file_sd_configs": [targets]}],
    }
    (workspace.root / "prometheus.yml").write_text(json.dumps(configuration))
    address = f"127.0.0.1:{workspace.allocate_port()}"
    options = "--config.file", "prometheus.yml", "--web.listen-address", address
    workspace.start_process("prometheus", ["prometheus", *options, "--storage.tsdb.path", "tsdb"])
    time.sleep(WAIT_S)
    alerts = json.loads(fetch_text(f"http://{address}/api/v1/alerts"))["data"]["alerts"]
    print_log(alerts, workspace.run_geltrun("status", "cluster").stdout)
    print_log(workspace.run_geltrun("show", "cluster", "demand", "b", "b", check=False).stdout)
    names = sorted(
        each["labels"]["alertname"]
        for each in alerts
        if each["state"] == STATE and each["labels"]["alertname"].endswith("Drops")
    )
    return names, f"expected no alert on drops; observed {STATE}: {names}"


run_reproduction(check_promise)
