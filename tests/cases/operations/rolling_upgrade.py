"""Upgrade a running cluster one node at a time, as CHANGELOG.md describes, and check it meanwhile.

Usage: rolling_upgrade.py OLD_GELTRUN [--dynamic] [--controllers-first] [--tls] [--downgrade]
                          [--open-migration] [--from-0.3.0] [--control]

OLD_GELTRUN is the executable of the previous release. It provisions the demo network with classes,
migrates it, drains a link and a site, and freezes a slice. `--dynamic` omits `shares static`.
`--from-0.3.0` follows docs/guides/upgrade.md instead. `--control` restarts on the old release.
The exit status is 1 if a check fails. Each node's standard error is summarized at the end.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from itertools import product
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from geltrun.model.codec import compute_digest
from harness.circuit_cluster import CircuitCluster
from harness.workspace import (
    GELTRUN,
    IS_CONTROL,
    HarnessError,
    print_log,
    run_reproduction,
    wait_until,
)

NEW_GELTRUN = GELTRUN
FROZEN_SLICE, DRAINED_LINK, DRAINED_SITE = 1, 8, "sao-paulo"


def start_demo(cluster, cycle_s=30, has_tls=False):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.require_success(
        "generate", "demo", "scenario", "--classes", "--cycles=60", "--load=0.8"
    )
    path = cluster.root / "scenario/scenario.toml"
    path.write_text(path.read_text().split("[[events]]")[0])
    standbys = [] if "--from-0.3.0" in sys.argv else ["controller-1-1"]
    # The demo of 0.5.0 has no routers.csv, and one router for each site.
    tables = cluster.root / "scenario/routers.csv", cluster.root / "scenario/sites.csv"
    router_count = len(next(filter(Path.exists, tables)).read_text().splitlines()) - 1
    cluster.configure_cluster(
        cycle_s, sites=range(router_count), slice_count=3, has_tls=has_tls, standbys=standbys
    )
    for node in cluster.nodes:
        cluster.copy_directory(node)
        cluster.start_node(node)
    if not wait_until(lambda: has_plans(cluster), 120, 1):
        raise HarnessError("a router has no plan after 120 s")


def has_plans(cluster):
    kinds = [each.status.kind for each in cluster.read_router_states().values()]
    return len(kinds) == cluster.site_count and set(kinds) <= {"plan", "repair"}


def restart_node(cluster, node, is_downgrade=False):
    cluster.processes[node].terminate()
    cluster.processes.pop(node).wait()
    if is_downgrade and node.startswith("router"):  # as the upgrade guide says
        for path in list(cluster.get_node_directory(node).rglob("store.sqlite*")):
            path.unlink()
    cluster.start_node(node)


class Monitor(threading.Thread):
    """Samples every router, and counts the samples that violate a promise."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.violations, self.is_running = cluster, Counter(), True
        self.versions, self.fractions, self.peak_utilization = {}, [], 0.0
        self.downgraded_nodes = set()  # They start without a store, and so without a plan.

    def run(self):
        while self.is_running:
            states = self.cluster.read_router_states()
            for site, state in states.items():
                self.check_router(site, state)
            offered_gbps = sum(float(each.offered_gbps.sum()) for each in states.values())
            if len(states) == self.cluster.site_count and offered_gbps:
                self.fractions.append(sum(e.delivered_gbps for e in states.values()) / offered_gbps)
            time.sleep(0.5)

    def check_router(self, site, state):
        status = state.status
        if not status.version and f"router-{site}" in self.downgraded_nodes:
            return
        if (status.election_id, status.version) < self.versions.get(site, (0, 0)):
            self.violations[f"router-{site} went back to an earlier plan"] += 1
        self.versions[site] = status.election_id, status.version
        if status.kind in ("bridge", "safe"):  # A router that was revoked is briefly empty.
            self.violations[f"router-{site} is {status.kind}"] += 1
        is_live = state.capacity_gbps > 0
        load_gbps = (state.slice_load_gbps - state.policer_drop_gbps).sum(axis=0)
        utilization = (load_gbps[is_live] / state.capacity_gbps[is_live]).max(initial=0)
        self.peak_utilization = max(self.peak_utilization, utilization)
        if utilization > 1.05:
            self.violations[f"a link of router-{site} exceeds 105%"] += 1


def read_frozen_paths(cluster):
    sites = cluster.read_active_network().find_slice_routers(FROZEN_SLICE)
    states = cluster.read_router_states()
    return {site: compute_digest(states[site].policies.paths) for site in sites}


def print_node_messages(cluster):
    counts = Counter()
    for node in cluster.nodes:
        for line in cluster.read_output(node).splitlines():
            entry = json.loads(line) if line.startswith("{") else {"message": line}
            if entry.get("level", "").lower() != "info":
                message = "".join(c for c in entry["message"][:130] if not c.isdigit())
                counts[node.split("-")[0], message] += 1
    for (role, message), count in counts.most_common(30):
        print(f"    {count:5} {role}: {message}")


def collect_logs(cluster):
    for node in cluster.nodes:
        source = cluster.get_node_directory(node) / "logs"
        shutil.copytree(source, cluster.directory / "logs", dirs_exist_ok=True)


def run_test(cluster):
    old_geltrun = cluster.workspace.program = sys.argv[1]
    start_demo(cluster, has_tls="--tls" in sys.argv)
    cluster.require_success("circuit", "resize", "cluster", "6", "--capacity-gbps=800")
    cluster.require_success("drain", "cluster", "--link", DRAINED_LINK, "--force")
    cluster.require_success("drain", "cluster", "--site", DRAINED_SITE, "--force")
    cluster.require_success("freeze", "cluster", "--slice", FROZEN_SLICE)
    if "--dynamic" not in sys.argv:
        cluster.workspace.program = (
            old_geltrun if IS_CONTROL or "--from-0.3.0" in sys.argv else NEW_GELTRUN
        )
        cluster.require_success("shares", "cluster", "static")
        cluster.workspace.program = old_geltrun
    if "--open-migration" in sys.argv:
        cluster.require_success("provision", "scenario", "new", "--from=cluster")
        cluster.run_step("prepare", "new", "--force")
        cluster.run_step("commit", "new", "--slice=0")
    if "--from-0.3.0" in sys.argv:
        for path, node in product(cluster.directory.glob("migration/*/share-*"), cluster.nodes):
            target = cluster.get_node_directory(node) / path.relative_to(cluster.directory)
            if target.parent.exists():
                shutil.copy(path, target)
    time.sleep(8)
    intent, paths, monitor = cluster.read_intent(), read_frozen_paths(cluster), Monitor(cluster)
    monitor.start()
    nodes = cluster.nodes if "--controllers-first" in sys.argv else cluster.nodes[::-1]
    executables = [old_geltrun if IS_CONTROL else NEW_GELTRUN]
    executables += [old_geltrun] * ("--downgrade" in sys.argv)
    for index, cluster.workspace.program in enumerate(executables):
        for node in nodes:
            monitor.downgraded_nodes.update([node] if index else [])
            restart_node(cluster, node, is_downgrade=index > 0)
            time.sleep(3)
            if not wait_until(lambda: has_plans(cluster), 60):
                monitor.violations[f"no plans after the restart of {node}"] += 1
            print_log(f"{node} restarted: {cluster.measure_delivered_fraction():.3f} delivered")
    time.sleep(5)
    if cluster.read_intent() != intent:
        monitor.violations[f"the intent changed to {cluster.read_intent()}"] += 1
    if read_frozen_paths(cluster) != paths:
        monitor.violations["the frozen paths changed"] += 1
    cluster.workspace.program = NEW_GELTRUN
    cluster.require_success("shares", "cluster", "dynamic")
    if "--open-migration" in sys.argv:
        cluster.run_step("commit", "new")
        cluster.run_step("finish", "new")
    cluster.require_success("circuit", "resize", "cluster", "6", "--capacity-gbps=900")
    cluster.require_success("unfreeze", "cluster", "--slice", FROZEN_SLICE)
    cluster.require_success("undrain", "cluster", "--link", DRAINED_LINK)
    cluster.require_success("undrain", "cluster", "--site", DRAINED_SITE)
    print_log(f"{cluster.measure_settled_fraction(30):.3f} delivered")
    monitor.is_running = False
    monitor.join()
    print_node_messages(cluster)
    collect_logs(cluster)
    for command in "status", "events", "verify", "report":
        exit_status = subprocess.run(
            [NEW_GELTRUN, command, cluster.directory], check=False
        ).returncode
        monitor.violations[f"{command} failed"] += bool(exit_status)
    monitor.violations.update(f"{node} exited" for node in cluster.list_exited_nodes())
    return (
        bool(+monitor.violations),
        "no violation",
        f"{dict(+monitor.violations)}, a peak utilization of {monitor.peak_utilization:.1%}, "
        f"and at least {min(monitor.fractions):.1%} delivered",
    )


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
