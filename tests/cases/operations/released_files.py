"""Have an earlier release write a cluster's files, and check that this version opens them whole.

Usage: released_files.py OLD_GELTRUN

OLD_GELTRUN is the executable of that release. It generates, provisions and simulates a scenario. It
also runs a cluster with a migration, two drains, a freeze and a restart. This version must then
decode every log record, repeat both reports, and resume each router's plan and commands from its
store while no controller runs. The exit status is 1 if a check fails.
"""

import json
import math
import os
import secrets
import shutil
import sys
import time
from itertools import product
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from geltrun.model import events
from geltrun.storage.event_log import MAGIC, read_events
from harness.circuit_cluster import LINKS, CircuitCluster, write_scenario
from harness.workspace import GELTRUN, print_log, run_reproduction, wait_until

NEW_GELTRUN = GELTRUN
# By key of report.json, the relative tolerance. The evaluation of restarts has changed.
REPORT_TOLERANCES = {
    "cycle_count": 0.0,
    "offered_gbps": 1e-3,
    "throughput_vs_offered": 5e-3,
    "max_utilization": 1e-3,
    "latency_stretch": 1e-3,
}


def write_simulation(cluster):
    cluster.require_success("generate", "demo", "demo", "--cycles=12")
    cluster.require_success("provision", "demo", "demo-deployment")
    cluster.run_command("simulate", "demo", "--deployment=demo-deployment", "--output=simulation")


def write_cluster(cluster):
    """Return the intent in force when the nodes are killed."""
    cluster.has_own_directories = False
    cluster.start_delay_s = 30
    cluster.configure_cluster(cycle_s=30)
    if not (key_path := cluster.directory / "cluster.key").exists():
        key_path.touch(0o600)
        key_path.write_text(secrets.token_hex(32))
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.sleep_until_cycle(0.5)
    links = [*LINKS, ("LON-FRA", "lon", "fra", 100)]
    write_scenario(cluster.root / "second-scenario", links=links)
    cluster.require_success("provision", "second-scenario", "second", "--from=first")
    cluster.run_migration("second")
    cluster.require_success("drain", "cluster", "--link", 1)
    cluster.require_success("drain", "cluster", "--site", "mil")
    cluster.require_success("freeze", "cluster", "--slice", 1)
    cluster.kill_node("router-4")
    cluster.start_node("router-4")
    time.sleep(35)
    intent = cluster.read_intent()
    for node in cluster.nodes:  # The controllers are first, so that no plan is in flight.
        cluster.kill_node(node)
        time.sleep(0.3 * node.startswith("controller"))
    shutil.copytree(cluster.directory, cluster.root / "stopped")
    return intent


def check_stores(cluster, expected_intent):
    routers = [node for node in cluster.nodes if node.startswith("router")]
    for node in cluster.nodes:
        if not node.startswith("controller"):
            cluster.start_node(node)
    wait_until(lambda: len(cluster.read_router_states()) == len(routers), 30)
    if (fraction := cluster.measure_settled_fraction(10, 5)) < 0.99:
        yield f"the resumed plans deliver {fraction:.1%}"
    states, intent = cluster.read_router_states(), cluster.read_intent()
    for site, node in enumerate(routers):
        log = read_events(cluster.root / f"stopped/logs/{node}.events")
        expected = "plan", [e for e in log if isinstance(e, events.PlanAccepted)][-1].version
        observed = site in states and (states[site].status.kind, states[site].status.version)
        if observed != expected:
            yield f"{node} resumed {observed}; expected {expected}"
    if (intent.drained_links, intent.drained_sites) != ({1}, {4}):
        yield f"the drains are {intent}"
    if expected_intent.selections and intent != expected_intent:  # 0.2.0 floods no records.
        yield f"the intent is {intent}; expected {expected_intent}"
    for node in cluster.nodes:
        if node.startswith("controller"):
            cluster.start_node(node)
    if (fraction := cluster.measure_settled_fraction(20, 5)) < 0.99:
        yield f"{fraction:.1%} is delivered with controllers"
    manifest = json.loads((cluster.root / "second/manifest.json").read_text())
    rows = cluster.run_command("migrate", "status", "cluster").stdout.splitlines()[2:]
    expected_rows = [[state, manifest["deployment_id"]] for state in ("planning", "frozen")]
    if [row.split()[1::2] for row in rows] != expected_rows:
        yield f"migrate status lists {rows}; expected {expected_rows}"
    for node in cluster.nodes:
        cluster.kill_node(node)


def check_logs(directory):
    total_count = 0
    for path in sorted(directory.glob("logs/*.events*")):
        content, record_count = path.read_bytes(), len(list(read_events(path)))
        total_count += record_count
        if content and record_count != (expected := content.count(content[: len(MAGIC)])):
            yield f"{path.name} has {record_count} readable records; expected {expected}"
    print_log(f"{directory.name}: {total_count} records")
    if not total_count:
        yield f"{directory.name} has no log records"


def check_report(cluster, directory):
    path = directory / "report.json"
    expected = json.loads(path.read_text())
    is_finished = not (directory / "inventory.json").exists()  # `web --output` refuses any other.
    if is_finished and cluster.run_command("web", directory, "--output=page.html").returncode:
        yield f"web does not open the earlier report of {directory.name}"
    path.rename(f"{directory}-report.json")
    if cluster.run_command("report", directory).returncode > 1 or not path.exists():
        yield f"report does not open {directory.name}"
        return
    report = json.loads(path.read_text())
    for key, tolerance in REPORT_TOLERANCES.items():
        print_log(line := f"{key} of {directory.name} is {report[key]}; it was {expected[key]}")
        if not math.isclose(report[key], expected[key], rel_tol=tolerance):
            yield line
    for name, verdict in report["promises"].items():
        if verdict["status"] == "violated" != expected["promises"][name]["status"]:
            yield f"{name} of {directory.name} is now violated: {verdict['detail']}"


def run_test(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    old_geltrun = cluster.workspace.program = sys.argv[1]
    write_simulation(cluster)
    intent = write_cluster(cluster)
    cluster.workspace.program = NEW_GELTRUN
    failures = list(check_stores(cluster, intent))
    cluster.workspace.program = old_geltrun
    cluster.run_command("report", "stopped")
    cluster.workspace.program = NEW_GELTRUN
    for name in "simulation", "stopped":
        failures += [*check_logs(cluster.root / name), *check_report(cluster, cluster.root / name)]
    for arguments in (
        *product(("status", "events"), ("simulation",)),
        *product(("events",), ("stopped", "cluster")),
        ("plan", "demo", "--deployment=demo-deployment"),
        ("simulate", "demo", "--deployment=demo-deployment", "--cycles=2", "--output=repeated"),
        ("provision", "second-scenario", "third", "--from=cluster"),
    ):
        if cluster.run_command(*arguments).returncode:
            failures.append(f"{arguments} failed")
    return bool(failures), "every file opens whole", failures or "the same"


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
