"""Flushes, kills, pauses and restarts switches and agents under packet load. It needs root.

--seed=N selects the order, the targets and the durations of the faults.
"""

import json
import math
import random
import re
import signal
import sys
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.drivers.ovs.pipeline import Pipeline
from geltrun.drivers.ovs.programmer import SwitchProgrammer
from geltrun.lab.packets.network import create_network
from geltrun.model.device import DesiredState
from geltrun.model.ingress import IngressState
from geltrun.model.messages import LinkAdvertisement
from geltrun.storage.deployment import read_deployment
from harness.switch_cluster import KBPS_PER_GBPS, SwitchCluster
from harness.workspace import (
    CHECKOUT,
    HarnessError,
    print_log,
    require_condition,
    run_program,
    run_reproduction,
)

SITES = "abcde"
LINKS = [(*ends, 100) for ends in ("ab", "bc", "ac", "cd", "ad", "ae", "eb")]
# Both slices fill the three links into b and e, and their rate limits drop 90 Gbps.
TRAFFIC = {"ab": 150, "ca": 40, "db": 120, "de": 90, "bd": 60, "eb": 40, "ce": 30, "ec": 30}
SEED = next((int(each[7:]) for each in sys.argv if each.startswith("--seed=")), 1)
BYTES_PER_GIGABIT = KBPS_PER_GBPS * 125

MAX_UTILIZATION = 1.05  # in any window of WINDOW_SAMPLE_COUNT samples, which is at least 1 s
WINDOW_SAMPLE_COUNT = 10
MAX_REPAIR_S = 5.0  # from a fault's end until every switch holds its router's state
MAX_ATTRACTION_S = 5.0  # for which neighbours send to a dead or hung switch
# A loss that has lasted this long must be in `status`, to within this part of all traffic.
STATUS_DELAY_S, STATUS_TOLERANCE = 3.0, 0.05
LONG_FAULT_S, PAUSE_S = 8.0, 6.0  # the latter follows each repair


class Fault(NamedTuple):
    kind: str
    router: int
    duration_s: float

    @property
    def stops_switch(self):
        return self.kind in ("kill switch", "pause switch") and self.duration_s == LONG_FAULT_S


def draw_faults(generator):
    kinds = [(kind, 0.0) for kind in ("del-flows", "del-meters", "kill slice", "kill both")]
    for kind in "kill switch", "pause switch", "kill agent", "pause agent":
        kinds += (kind, round(generator.uniform(0.1, 2.0), 1)), (kind, LONG_FAULT_S)
    generator.shuffle(kinds)
    return [Fault(kind, generator.randrange(len(SITES)), duration_s) for kind, duration_s in kinds]


def run_ofctl(switch, command):
    options = "-O", "OpenFlow14", "--no-stats", "--no-names", "--timeout=5"
    address = f"unix:{switch.openflow_path}"
    return run_program("ovs-ofctl", *options, command, address, expected_statuses=None).stdout


def inject_fault(cluster, fault):
    """Return once it has ended. A restarted agent has then loaded its modules and its store."""
    kind, router, duration_s = fault
    routers = [router] * (kind in ("kill agent", "kill both"))
    if kind == "kill slice":
        routers = cluster.deployment.find_slice_routers(cluster.deployment.router_slice[router])
    switch, nodes = cluster.get_switch_process(router), [f"router-{each}" for each in routers]
    start_counts = {node: len(cluster.read_log_entries(node, "RouterStarted")) for node in nodes}
    if kind.startswith("del-"):
        run_ofctl(cluster.network.layout.get_switch(router), kind)
    if kind.startswith("pause"):
        process = switch if kind == "pause switch" else cluster.processes[f"router-{router}"]
        process.send_signal(signal.SIGSTOP)
    if kills_switch := kind in ("kill switch", "kill both"):
        switch.kill()
    for node in nodes:
        cluster.kill_node(node)
    time.sleep(duration_s)
    if kind.startswith("pause"):
        process.send_signal(signal.SIGCONT)
    cluster.start_nodes()
    if kills_switch:
        cluster.network.restart_switch(router)
    for node, count in start_counts.items():
        require_condition(
            lambda n=node, c=count: cluster.read_log_entries(n, "RouterStarted")[c:], 60, node
        )


def dump_program(switch):
    """Return the flows without the lease's remaining time, and the meters."""
    flows = re.sub(r"hard_timeout=\d+, *", "", run_ofctl(switch, "dump-flows"))
    meters = run_ofctl(switch, "dump-meters").partition("\n")[2].split("meter=")
    return sorted(map(str.strip, flows.splitlines())), sorted(map(str.strip, meters))


class SwitchAudit:
    """Compares each switch with a spare one that is programmed from the router's reported state."""

    def __init__(self, cluster, spare_switch):
        self._cluster, self._spare_switch = cluster, spare_switch
        self._deployment = read_deployment(cluster.root / "deployment")
        self._programmer = SwitchProgrammer(spare_switch)

    def measure_repair(self, ended_at_s):
        """Return when the last switch was read with the state that its router reported."""
        delays_s = dict.fromkeys(range(len(SITES)), math.inf)
        while math.inf in delays_s.values() and time.time() < ended_at_s + 4 * MAX_REPAIR_S:
            samples = {r: self._read_router(r) for r, d in delays_s.items() if d == math.inf}
            for router, (states, program, read_at_s) in samples.items():
                if any(program == self._build_program(router, state) for state in states):
                    delays_s[router] = read_at_s - ended_at_s
            time.sleep(0.2)
        return max(delays_s.values())

    def _read_router(self, router):
        """Return its states from before and after the dump, since it can refit in between."""

        def read_state():
            states = self._cluster.read_router_states([router], 1.0).values()
            return [e for e in states if not (e.device_lag_s or e.data_plane_error)]

        if not (states := read_state()):
            return [], None, math.inf
        program = dump_program(self._cluster.network.layout.get_switch(router))
        read_at_s = time.time()
        return states + read_state(), program, read_at_s

    def _build_program(self, router, state):
        config, none = self._deployment.build_router_config(router), frozenset()
        share = config.policer_share if state.policer_share is None else state.policer_share
        entries = (e for e in state.status.advertisements if isinstance(e, LinkAdvertisement))
        blocked_links = none.union(*(e.down_links for e in entries if e.origin == router))
        fields = config, state.policies, math.inf, share, blocked_links, none, IngressState.READY
        program = Pipeline(config, KBPS_PER_GBPS, True).build_program(DesiredState(*fields))
        self._cluster.run_coroutine(self._programmer.install_program(program, math.inf, set()))
        return dump_program(self._spare_switch)


class Trace:
    def __init__(self, workspace, topology):
        samples, self.statuses = (
            [
                json.loads(line)
                for line in workspace.read_output(name).splitlines()[:-1]
                if line[:1] == "{"
            ]
            for name in ("traffic", "status")
        )
        columns = {name: np.array([each[name] for each in samples]) for name in samples[0]}
        self._topology, self._arc_time_s = topology, columns["time_s"]
        self._time_s = self._arc_time_s.max(axis=1)
        self._offered, self._sent, self._received = (
            columns[name] / BYTES_PER_GIGABIT for name in ("offered", "host_sent", "host_received")
        )

    def compute_max_utilization(self, start_s, end_s):
        first, last = np.s_[:-WINDOW_SAMPLE_COUNT], np.s_[WINDOW_SAMPLE_COUNT:]
        gbps = self._offered[last] - self._offered[first]
        gbps /= self._arc_time_s[last] - self._arc_time_s[first]
        is_selected = (self._time_s[last] >= start_s) & (self._time_s[last] < end_s)
        return (gbps / self._topology.compute_arc_capacity())[is_selected].max()

    def compute_lost_gigabits(self, times_s):
        """Return those between each two of ``times_s``."""
        missing = (self._sent - self._received).sum(axis=1)
        return np.diff(np.interp(times_s, self._time_s, missing))

    def measure_attraction(self, router, start_s, end_s):
        """Return how long after ``start_s`` the links to ``router`` last carried a packet."""
        gigabits = self._offered[:, self._topology.arc_head == router].sum(axis=1)
        times_s = self._time_s[1:][np.diff(gigabits) > 0]
        return max(times_s[times_s < end_s].max(initial=start_s) - start_s, 0.0)

    def list_unreported_losses(self, start_s, end_s):
        """Return (time, lost Gbps, reported Gbps) of each status that names no router for it."""
        losses = []
        for status in (each for each in self.statuses if start_s <= each["started_at_s"] < end_s):
            times_s = np.arange(
                status["started_at_s"] - STATUS_DELAY_S, status["ended_at_s"] + 0.5, 0.5
            )
            lost_gbps = (self.compute_lost_gigabits(times_s) / 0.5).min()
            reported_gbps = sum(row["lost_gbps"] or 0 for row in status["slices"])
            if status["delivered_gbps"] is not None:
                reported_gbps = max(
                    reported_gbps, status["offered_gbps"] - status["delivered_gbps"]
                )
            names_router = status.get("unreadable_routers") or status.get("lagging_devices")
            is_missing = lost_gbps - reported_gbps > STATUS_TOLERANCE * sum(TRAFFIC.values())
            if is_missing and not (names_router or status["unreachable_nodes"]):
                losses.append((status["started_at_s"] - start_s, lost_gbps, reported_gbps))
        return np.round(losses, 1).tolist()


def start_probes(workspace, cluster):
    rates_gbps = [[TRAFFIC.get(source + target, 0) for target in SITES] for source in SITES]
    command = [sys.executable, "-u", Path(__file__).with_name("probes.py")]
    environment = {"PYTHONPATH": str(CHECKOUT), "PYTHONDONTWRITEBYTECODE": "1"}
    arguments = ["traffic", cluster.network.layout.directory, json.dumps(rates_gbps)]
    workspace.start_process("traffic", command + arguments, environment)
    cluster.start_nodes()
    cluster.wait_for_plans()
    workspace.start_process("status", [*command, "status"], environment)
    time.sleep(10)


def check_promise(workspace):
    forecast = {tuple(pair): gbps for pair, gbps in TRAFFIC.items()}
    cluster, records = SwitchCluster(workspace, LINKS, forecast, slice_count=2), []
    with create_network(cluster.deployment.topology, KBPS_PER_GBPS) as spare_network:
        audit = SwitchAudit(cluster, spare_network.layout.get_switch(0))
        start_probes(workspace, cluster)
        for fault in [Fault("none", 0, PAUSE_S), *draw_faults(random.Random(SEED))]:
            started_at_s = time.time()
            inject_fault(cluster, fault)
            repair_s = audit.measure_repair(time.time())
            cluster.wait_for_plans()
            time.sleep(PAUSE_S)
            records.append((fault, started_at_s, time.time(), repair_s))
    trace, failures = Trace(workspace, cluster.deployment.topology), []
    for fault, start_s, end_s, repair_s in records:
        utilization, attraction_s = trace.compute_max_utilization(start_s, end_s), 0.0
        if fault.stops_switch:
            attraction_s = trace.measure_attraction(fault.router, start_s, start_s + LONG_FAULT_S)
        unreported = trace.list_unreported_losses(start_s, end_s)
        lost_gbps = trace.compute_lost_gigabits(np.arange(start_s, end_s)).round().astype(int)
        print_log(
            f"{start_s:.1f} {tuple(fault)}: {utilization:.1%},"
            f" repaired in {repair_s:.1f} s, attracted for {attraction_s:.1f} s,"
            f" unreported {unreported}, lost Gbps by second {lost_gbps.tolist()}"
        )
        checks = {
            f"{utilization:.1%}": utilization > MAX_UTILIZATION,
            f"repaired in {repair_s:.1f} s": repair_s > MAX_REPAIR_S,
            f"attracted traffic for {attraction_s:.1f} s": attraction_s > MAX_ATTRACTION_S,
            "an unreported loss": unreported,
        }
        failures += [f"{fault.kind}: {text}" for text, has_failed in checks.items() if has_failed]
    if not trace.statuses or trace.statuses[-1]["ended_at_s"] < records[-1][1]:
        raise HarnessError("the polls of status ended before the last fault")
    return failures, "no overload, late repair or unreported loss", failures or "none"


run_reproduction(check_promise)
