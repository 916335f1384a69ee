"""Overlaps random faults on a small cluster with sibling routers, and checks a record of its polls.

Usage: load.py SEED DURATION_S INSTANCE_COUNT FAULT[,FAULT...] [CYCLE_S]
"""

import itertools
import pickle
import random
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
from scipy.optimize import linprog

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_network
from harness.cluster import compute_admitted_gbps, list_routers, list_slice_nodes
from harness.faults import FaultLibrary
from harness.generated_cluster import GeneratedCluster
from harness.site_cluster import SiteScenario
from harness.workspace import enter_private_namespaces, run_program, run_reproduction

ROUTERS = ["a1", "a2", "a3", "b1", "b2", "c1", "c2", "d"]
LINKS = [
    *[(*pair.split("-"), 400, 0.01) for pair in ("a1-a2", "a2-a3", "a1-a3", "b1-b2", "c1-c2")],
    *[(*pair.split("-"), 100, 2) for pair in ("a1-b1", "a2-b2", "a3-c1", "a2-c2", "b1-c1")],
    *[(*pair.split("-"), 100, 3) for pair in ("b2-d", "c2-d", "a1-d")],
]
HUB_ROUTERS = ["a1", "a2", "b1", "b2", "hub", "d"]
HUB_LINKS = [(name, "hub", 400, 1) for name in HUB_ROUTERS[:4]]
HUB_LINKS += [("a1", "a2", 400, 0.01), ("hub", "d", 100, 10)]
GAPS_S = 0, 0.3, 1, 1.5, 2.5, 4, 6
SETTLING_TIME_S = 16


class RecordedCluster(GeneratedCluster):
    def __init__(self, workspace, scenario, instance_count):
        scenario.write_files(workspace.root / "scenario")
        workspace.run_geltrun("provision", "scenario", "deployment", "--workers=1")
        network = read_network(workspace.root / "deployment")
        super().__init__(workspace, network, instance_count, has_namespaces=True)
        self.scenario, self.topology = scenario, network.topology
        self.names = self.topology.router_names
        self.nodes = list_routers(len(self.names)) + self.controllers
        self.nodes += list_slice_nodes(network.slice_count, ["replayer"])
        self.faults = FaultLibrary(self.root, self.nodes)
        self.record, self.active_faults, self.versions = [], [], {}
        self.configure(15)
        print(*(f"{n}=slice{s}" for n, s in zip(self.names, network.router_slice, strict=True)))

    def print_event(self, *values):
        print(f"{time.time() - self.epoch_s:7.1f}", *values, flush=True)

    def get_node(self, name):
        return f"router-{self.names.index(name)}" if name in self.names else name

    def poll_routers(self):
        previous_key, arc_count = None, self.topology.arc_count
        capacity_gbps = self.topology.compute_arc_capacity(())
        while True:
            time.sleep(0.4)
            states = {e.status.site: e for e in self.read_states() if e}
            cells, load_gbps, allowance = [], np.zeros(arc_count), np.zeros(arc_count)
            for router, name in enumerate(self.names):
                if not (state := states.get(router)):
                    cells.append(f"{name}:-")
                    continue
                status, policies = state.status, state.policies
                cells.append(
                    f"{name}:{status.kind[0]}{compute_admitted_gbps(state):.0f}"
                    f"/{state.offered_gbps.sum():.0f}"
                )
                flow_gbps = policies.compute_path_flow(state.offered_gbps)
                load_gbps += policies.paths.compute_arc_load(flow_gbps, arc_count)
                allowance += state.allowance.to_dense(arc_count)
                version = status.election_id, status.version
                if status.kind == "plan" and version < self.versions.get(router, version):
                    self.print_event("VIOLATION B2", name, version, self.versions[router])
                if status.kind == "plan":
                    self.versions[router] = version
                if status.kind == "plan" and time.time() > status.safe_at_s + 2:
                    self.print_event("VIOLATION B4", name)
                if abs(status.clock_s - time.time()) > 3 and policies.rate_limit_gbps.any():
                    self.print_event("VIOLATION C50", name, status.clock_s - time.time())
            if (utilization := load_gbps / capacity_gbps).max() > 1.001:
                self.print_event("VIOLATION B3", utilization.argmax(), utilization.max())
            offered = sum(e.offered_gbps.sum() for e in states.values())
            admitted = sum(map(compute_admitted_gbps, states.values()))
            delivered = sum(e.delivered_gbps for e in states.values())
            self.record.append((time.time() - self.epoch_s, offered, admitted, delivered))
            self.last_line = f"{' '.join(cells)} {delivered:.0f}<{admitted:.0f}<{offered:.0f}"
            key = [cell[:4] for cell in cells], round(offered / 4), round(admitted / 4)
            if key != previous_key:
                self.print_event("   ", self.last_line)
            previous_key = key

    def read_states(self):
        return self.get_states(0.5)

    def start_cluster(self):
        self.start_nodes()
        self.sleep_until(8)
        threading.Thread(target=self.poll_routers, daemon=True).start()
        time.sleep(8)

    def compute_optimum(self):
        """Return the Gbps that fit the routers and links without a fault."""
        targets = [name for kind, name in self.active_faults if kind in ABSENCE_FAULTS]
        cuts = [set(name.split("-")) for kind, name in self.active_faults if "-" in name]
        sides = [set(name.split("+")) for kind, name in self.active_faults if kind == "partition"]
        arcs = [
            (tail, head, capacity)
            for source, target, capacity, _ in self.scenario.links
            for tail, head in ((source, target), (target, source))
            if not {tail, head} & set(targets)
            and {tail, head} not in cuts
            and all((tail in side) == (head in side) for side in sides)
        ]
        routers = sorted({arc[0] for arc in arcs})
        sites = sorted({name[0] for name in routers})
        demands = [
            (router, target, rate / sum(each[0] == source for each in routers))
            for (source, target, _), rate in self.scenario.rates_gbps.items()
            for router in routers
            if router[0] == source and target in sites
        ]
        if not demands:
            return 0
        columns = list(itertools.product(sites, arcs))
        balance = [
            [(s == site) * ((a[0] == router) - (a[1] == router)) for s, a in columns]
            + [-(d[:2] == (router, site)) for d in demands]
            for site in sites
            for router in routers
            if router[0] != site
        ]
        usage = [[a == arc for _, a in columns] + [0] * len(demands) for arc in arcs]
        cost = [0] * len(columns) + [-1] * len(demands)
        bounds = [(0, None)] * len(columns) + [(0, d[2]) for d in demands]
        return -linprog(cost, usage, [a[2] for a in arcs], balance, [0] * len(balance), bounds).fun

    def check_throughput(self, duration_s=SETTLING_TIME_S):
        time.sleep(duration_s)
        delivered = np.median([row[3] for row in self.record[-5:]])
        fraction = delivered / max(self.compute_optimum(), 1e-9)
        label = "CHECK ok" if fraction >= 0.95 else "CHECK LOW"
        self.print_event(label, f"{fraction:.0%}", self.active_faults, self.last_line)
        if exited_nodes := self.list_exited_nodes():
            self.print_event("VIOLATION exited", exited_nodes)
            for node in exited_nodes:
                del self.processes[node]
                self.start_node(node)
        return fraction

    def set_fault(self, kind, name, is_active, step_s=0):
        self.print_event("START" if is_active else "END", kind, name, step_s or "")
        (self.active_faults.append if is_active else self.active_faults.remove)((kind, name))
        node = self.get_node(name)
        if kind in ("kill", "wipe", "wrong_boot"):
            if is_active:
                self.kill_node(node)
                return
            if kind == "wipe":
                self.replace_disk(node)
            self.faults.set_faults(node, wall_offset_s=step_s * (kind == "wrong_boot"))
            self.start_node(node)
        elif kind == "restart" and is_active:
            self.kill_node(node)
            self.start_node(node)
        elif kind == "pause":
            self.signal_node(node, signal.SIGSTOP if is_active else signal.SIGCONT)
        elif kind == "disk_error":
            self.faults.set_faults(node, sync_errno=5 * is_active)
        elif kind == "slow_disk":
            self.faults.set_faults(node, sync_delay_s=1.0 * is_active)
        elif kind == "stalled_disk":
            self.faults.set_faults(node, sync_delay_s=1000.0 * is_active)
        elif kind == "clock":
            self.faults.set_faults(node, wall_offset_s=step_s * is_active)
        elif kind == "drain":
            words = ["drain", "--force"] if is_active else ["undrain"]
            result = self.run_command(words[0], "cluster", "--router", name, *words[1:])
            output = " ".join((result.stdout + result.stderr).split())
            self.print_event("  ->", result.returncode, output[:250])
        elif kind in ("link", "one_way", "partition", "isolate", "unreachable", "mute"):
            if kind in ("link", "one_way"):
                side, others = ([self.get_node(each)] for each in name.split("-"))
            elif kind == "unreachable":
                side, others = [node], self.controllers
            else:
                side = [self.get_node(each) for each in name.split("+")]
                others = [e for e in self.nodes if e not in side and "replayer" not in e]
            pairs = [pair for a in side for b in others for pair in ((a, b), (b, a))]
            pairs = pairs[::2] if kind in ("one_way", "mute") else pairs
            action, priority = "add" if is_active else "delete", 100 + hash((kind, name)) % 30000
            lines = [
                f"rule {action} priority {priority} "
                f"from {self.hosts[a]} to {self.hosts[b]} blackhole"
                for a, b in pairs
            ]
            run_program("ip", "-batch", "-", input="\n".join(lines) + "\n")


ABSENCE_FAULTS = "kill", "wipe", "wrong_boot", "pause", "drain", "isolate", "mute"


def get_option(name, default):
    values = [each.split("=")[1] for each in sys.argv if each.startswith(f"--{name}=")]
    return type(default)(values[0]) if values else default


def draw_faults(cluster, generator, kinds):
    faults, used_names = [], set()
    for kind in generator.choices(kinds, k=generator.randint(1, get_option("faults", 3))):
        names = cluster.names[:-1] if kind == "drain" else cluster.names
        if kind == "no_controllers":
            new_faults = [("kill", name) for name in cluster.controllers]
        elif kind.startswith("site_"):
            site = generator.choice("abcd")
            new_faults = [(kind.removeprefix("site_"), e) for e in names if e[0] == site]
        elif kind.startswith("controller_"):
            new_faults = [(kind.removeprefix("controller_"), generator.choice(cluster.controllers))]
        elif kind in ("link", "one_way"):
            new_faults = [(kind, "-".join(generator.choice(cluster.scenario.links)[:2]))]
        elif kind == "partition":
            side = generator.choice((["a1", "a3"], ["b1", "b2"], ["c2", "d"], ["a2", "b2", "d"]))
            controllers = generator.sample(cluster.controllers, generator.choice((0, 1, 2)))
            new_faults = [(kind, "+".join(side + controllers))]
        else:
            new_faults = [(kind, generator.choice(names))]
        faults += [each for each in new_faults if each[1] not in used_names]
        used_names |= {name for _, name in new_faults}
    return faults


def run_load(workspace, cluster_class):
    seed, duration_s, instance_count = map(int, sys.argv[1:4])
    generator, kinds = random.Random(seed), sys.argv[4].split(",")
    rates_gbps = {
        (source, target, "default"): generator.uniform(15, 45) * get_option("load", 1.0)
        for source, target in itertools.permutations("abcd", 2)
    }
    cycle_s = float(sys.argv[5]) if len(sys.argv) > 5 else 300.0
    scenario = SiteScenario(ROUTERS, LINKS, rates_gbps, get_option("slices", 2), cycle_s)
    if "--hub" in sys.argv:
        rates_gbps = {
            ("a", "d", "default"): 55,
            ("b", "d", "default"): 35,
            ("d", "a", "default"): 9,
        }
        scenario = SiteScenario(HUB_ROUTERS, HUB_LINKS, rates_gbps, scenario.slice_count, cycle_s)
    if "--loans" in sys.argv:
        scenario.history_gbps = {
            key: rate * generator.choice((0.2, 1, 2)) for key, rate in rates_gbps.items()
        }
    with cluster_class(workspace, scenario, instance_count) as cluster:
        print(workspace.root, {k[0] + k[1]: round(v) for k, v in rates_gbps.items()})
        cluster.start_cluster()
        fractions = [cluster.check_throughput(2)]
        for step in filter(None, get_option("script", "").split(",")):
            action, *words = step.split()
            if action == "check":
                fractions.append(cluster.check_throughput(float(words[0])))
            else:
                cluster.set_fault(*words[:2], action == "start", *map(float, words[2:]))
        while time.time() < cluster.epoch_s + duration_s:
            faults = draw_faults(cluster, generator, kinds)
            step_s = generator.choice((-3600, -30, -3, 3, 30, 3600))
            for is_active in True, False:
                for kind, name in generator.sample(faults, len(faults)):
                    has_step = kind in ("clock", "wrong_boot")
                    cluster.set_fault(kind, name, is_active, step_s * has_step)
                    time.sleep(generator.choice(GAPS_S))
                fractions.append(cluster.check_throughput())
            for kind, name in faults:
                if kind == "wrong_boot":
                    cluster.faults.set_faults(cluster.get_node(name))
            if fractions[-1] < 0.95:
                cluster.check_throughput()
        (workspace.root / "record.pickle").write_bytes(pickle.dumps(cluster.record))
    return min(fractions) < 0.95, f"the worst check had {min(fractions):.0%} of the optimum"


def enter_namespaces():
    enter_private_namespaces()
    run_program("mkdir", "-p", "/run/netns")
    run_program("mount", "-t", "tmpfs", "tmpfs", "/run/netns")


def run_in_namespaces(cluster_class):
    enter_namespaces()
    run_reproduction(lambda workspace: run_load(workspace, cluster_class))


if __name__ == "__main__":
    run_in_namespaces(RecordedCluster)
