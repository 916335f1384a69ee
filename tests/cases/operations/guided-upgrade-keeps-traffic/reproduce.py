"""A cluster of 0.6.0 with drains, a freeze and a policy follows docs/guides/upgrade.md.

--unfrozen ends the freeze after the controllers, and drains each router for its restart.
--go-back then returns to 0.6.0. --routers-first departs from the guide's order.
"""

import signal
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.codec import compute_digest
from harness.cluster import compute_admitted_gbps
from harness.scenario_files import list_site_pairs
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import GELTRUN, print_log, require_condition, run_reproduction

ROUTERS = ["a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"]
DRAINED_ROUTER, GROUP_LINK, EXCLUDED_LINK = "a2", ("a1", "c1"), ("b1", "d1")
LINKS = [(f"{site}1", f"{site}2", 400, 1) for site in "abcd"]
LINKS += [(f"{x}{n}", f"{y}{n}", 200, 5) for x, y in ("ab", "bc", "cd", "da") for n in (1, 2)]
LINKS += [(*GROUP_LINK, 200, 4), (*EXCLUDED_LINK, 200, 4, "leased")]
RATES_GBPS = dict.fromkeys(list_site_pairs("abcd"), 20.0)
POLICY = """format_version = 1
[[ceilings]]
max_utilization = 0.8
[[exclusions]]
tags = ["leased"]
"""
IS_UNFROZEN = "--unfrozen" in sys.argv
MIN_DELIVERED_FRACTION = 0.995
# The routers' samples are not simultaneous, so a move of traffic can look like a brief loss.
MAX_LOW_SAMPLE_COUNT = 1


class GroupScenario(SiteScenario):
    def write_files(self, directory):
        super().write_files(directory)
        header, *rows = (directory / "links.csv").read_text().splitlines()
        rows = [f"{row},{'duct' * row.startswith('-'.join(GROUP_LINK))}" for row in rows]
        (directory / "links.csv").write_text("\n".join([f"{header},srlg", *rows, ""]))


def compute_delivered_fraction(states):
    return sum(each.delivered_gbps for each in states.values()) / sum(RATES_GBPS.values())


class Monitor(threading.Thread):
    """Samples every router, and records each violation with the step in which it occurred."""

    def __init__(self, cluster):
        super().__init__(daemon=True)
        self.cluster, self.violations, self.is_running = cluster, set(), True
        self.step, self.may_lose_traffic = "", False

    def run(self):
        low_sample_count = 0
        while self.is_running:
            may_lose_traffic, states = self.may_lose_traffic, self.cluster.read_named_states()
            for arc in self.cluster.compute_arc_loads(states):
                if DRAINED_ROUTER in arc or tuple(sorted(arc)) in (GROUP_LINK, EXCLUDED_LINK):
                    self.violations.add(f"{self.step}: traffic on {arc}")
            # The emulated flows lag behind a move, so the admitted traffic is more exact.
            fraction = sum(map(compute_admitted_gbps, states.values())) / sum(RATES_GBPS.values())
            is_low = fraction < MIN_DELIVERED_FRACTION
            if is_low and not (may_lose_traffic or self.may_lose_traffic):
                print_log(f"{self.step}: {fraction:.1%} admitted")
                if (low_sample_count := low_sample_count + 1) > MAX_LOW_SAMPLE_COUNT:
                    self.violations.add(f"{self.step}: loss of traffic")
            else:
                low_sample_count = 0
            time.sleep(0.2)


def run_step(monitor, *words):
    monitor.step, workspace = " ".join(words), monitor.cluster.workspace
    node_program, workspace.program = workspace.program, GELTRUN
    if status := monitor.cluster.run_command(*words, expected_statuses=None).returncode:
        monitor.violations.add(f"{monitor.step}: exit status {status}")
    workspace.program = node_program


def restart_node(monitor, node, is_downgrade):
    cluster, monitor.step = monitor.cluster, f"restart of {node}"
    print_log(monitor.step)
    cluster.kill_node(node, signal.SIGTERM)
    patterns = [f"nodes/{node}/store.sqlite*"] + [f"logs/{node}.events*"] * ("replayer" in node)
    for pattern in patterns if is_downgrade else ():
        for path in list(cluster.directory.glob(pattern)):
            path.unlink()
    cluster.start_node(node)
    time.sleep(4)
    cluster.wait_for_kind("plan", 60)
    require_condition(
        lambda: compute_delivered_fraction(cluster.read_named_states()) > MIN_DELIVERED_FRACTION,
        60,
        f"all traffic after the {monitor.step}",
    )


def restart_routers(monitor, is_downgrade=False):
    for name in ROUTERS:
        # The other router of site a is drained, and no drain completes beside a frozen slice.
        needs_drain = IS_UNFROZEN and name[0] != DRAINED_ROUTER[0]
        if needs_drain:
            run_step(monitor, "drain", f"--router={name}")
        monitor.may_lose_traffic = not needs_drain and name != DRAINED_ROUTER
        restart_node(monitor, monitor.cluster.get_router_node(name), is_downgrade)
        time.sleep(2 * monitor.may_lose_traffic)
        monitor.may_lose_traffic = False
        if needs_drain:
            run_step(monitor, "undrain", f"--router={name}")
            time.sleep(4)


def restart_other_nodes(monitor, is_downgrade=False):
    for node in monitor.cluster.nodes[len(ROUTERS) :]:
        restart_node(monitor, node, is_downgrade)


def read_path_digests(cluster, slice_index):
    states = cluster.read_named_states()
    names = (name for name in ROUTERS if cluster.get_slice_index(name) == slice_index)
    return [compute_digest(states[name].policies.paths) for name in names]


def run_test(workspace):
    old_program = workspace.program = workspace.extract_release("76a24948", "0.6.0")
    cluster = SiteCluster(workspace, GroupScenario(ROUTERS, LINKS, RATES_GBPS, 2, 15.0), POLICY)
    cluster.start_cluster()
    slice_index = cluster.get_slice_index(DRAINED_ROUTER)
    cluster.run_command("drain", "--group=duct", "--timeout=60")
    cluster.run_command("drain", f"--router={DRAINED_ROUTER}", "--timeout=60")
    time.sleep(5)
    cluster.run_command("freeze", f"--slice={slice_index}")
    time.sleep(3)
    frozen_digests, monitor = read_path_digests(cluster, slice_index), Monitor(cluster)
    monitor.start()
    workspace.program = GELTRUN
    run_step(monitor, "shares", "static")
    if "--routers-first" not in sys.argv:
        restart_other_nodes(monitor)
    if IS_UNFROZEN:
        run_step(monitor, "unfreeze", f"--slice={slice_index}")
    restart_routers(monitor)
    if "--routers-first" in sys.argv:
        restart_other_nodes(monitor)
    if not IS_UNFROZEN and read_path_digests(cluster, slice_index) != frozen_digests:
        monitor.violations.add("the frozen paths have changed")
    if "--go-back" in sys.argv:
        workspace.program = old_program
        restart_routers(monitor, is_downgrade=True)
        restart_other_nodes(monitor, is_downgrade=True)
    run_step(monitor, "shares", "dynamic")
    time.sleep(5)
    monitor.is_running = False
    monitor.join()
    cluster.require_running_nodes()
    run_step(monitor, "unfreeze", f"--slice={slice_index}")
    run_step(monitor, "undrain", "--group=duct")
    run_step(monitor, "undrain", f"--router={DRAINED_ROUTER}")
    require_condition(
        lambda: cluster.read_named_states()[DRAINED_ROUTER].offered_gbps.any(),
        60,
        f"traffic at {DRAINED_ROUTER}",
    )
    for command in "status", "events", "verify":
        run_step(monitor, command)
    return bool(monitor.violations), "no violation", sorted(monitor.violations) or "none"


run_reproduction(run_test)
