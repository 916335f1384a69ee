"""Run random unforced commands on constant traffic, and compare each loss with the limits.

Usage: prediction_drill.py SEED DURATION_S [--classes] [--static] [--no-freeze]

The history differs from the traffic, so slices borrow. No fault is injected.
"""

import random
import sys
import time
from itertools import combinations, permutations
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import numpy as np

from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.workspace import HarnessError, print_log, run_reproduction, wait_until
from operations.rolling_upgrade import collect_logs, has_plans, print_node_messages

CLASS_FRACTIONS = {"interactive": 0.2, "default": 0.4, "bulk": 0.4}
SLICE_COUNT = 3
MAX_LOSS = 0.012
MAX_INTERACTIVE_LOSS = 0.002


def add_classes(path):
    arrays, count = dict(np.load(path)), len(CLASS_FRACTIONS)
    arrays["traffic_class"] = np.tile(list(CLASS_FRACTIONS), len(arrays["source"]))
    arrays["rate_gbps"] = np.kron(arrays["rate_gbps"], list(CLASS_FRACTIONS.values()))
    np.savez(path, **arrays | {key: arrays[key].repeat(count) for key in ("source", "target")})


class Drill:
    def __init__(self, cluster, seed):
        self.cluster, self.random, self.violations = cluster, random.Random(seed), []
        self.drains, self.frozen_slices, self.scenario_count = [], set(), 0
        ends = list(zip(SITES, SITES[1:] + SITES[:1], strict=True))
        ends += self.random.sample(list(combinations(SITES, 2)), 6)
        self.links = {
            f"C{index}": [*pair, self.random.choice([100, 200, 400])]
            for index, pair in enumerate(ends)
        }
        self.rates_gbps = {
            pair: round(24 * self.random.lognormvariate(0, 0.8)) for pair in permutations(SITES, 2)
        }

    def write_scenario(self, name, deviation):
        rates_gbps = {
            pair: gbps * self.random.lognormvariate(0, deviation)
            for pair, gbps in self.rates_gbps.items()
        }
        links = [(circuit_id, *each) for circuit_id, each in self.links.items()]
        directory = write_scenario(self.cluster.root / name, SITES, links, rates_gbps, SLICE_COUNT)
        if "--classes" in sys.argv:
            for path in directory.glob("*.npz"):
                add_classes(path)
        return directory

    def start_cluster(self):
        cluster = self.cluster
        traffic_path = self.write_scenario("traffic", 0) / "traffic.npz"
        traffic_path.replace(self.write_scenario("scenario", 0.7) / "traffic.npz")
        options = ["--shares=static"] * ("--static" in sys.argv)
        cluster.configure_cluster(15, options, slice_count=SLICE_COUNT)
        for node in cluster.nodes:
            cluster.copy_directory(node)
            cluster.start_node(node)
        if not wait_until(lambda: has_plans(cluster), 120, 1):
            raise HarnessError("a router has no plan after 120 s")
        print_log(f"{self.links} {self.rates_gbps} {cluster.read_active_network().site_slice}")
        self.fractions = self.measure_fractions(np.ones(2))

    def read_fractions(self):
        """Return the admitted part of all traffic, and of the interactive traffic."""
        offered_gbps, admitted_gbps = np.full(2, 1e-9), np.full(2, 1e-9)
        for state in self.cluster.read_router_states().values():
            policies = state.policies
            gbps = policies.paths.sum_by_demand(policies.compute_path_flow(state.offered_gbps))
            has_classes = state.offered_gbps.ndim == 2
            offered_gbps += state.offered_gbps.sum(), state.offered_gbps[0].sum() * has_classes
            admitted_gbps += gbps.sum(), gbps[policies.policy_class == 0].sum() * has_classes
        return admitted_gbps / offered_gbps

    def measure_fractions(self, expected, timeout_s=20):
        """Return the highest fractions, once they reach expected or after timeout_s."""
        time.sleep(7)
        highest, deadline_s = self.read_fractions(), time.monotonic() + timeout_s
        while np.any(highest < expected - 0.002) and time.monotonic() < deadline_s:
            time.sleep(1)
            highest = np.maximum(highest, self.read_fractions())
        return highest

    def run_command(self, *arguments, has_limits=True):
        result = self.cluster.run_command(*arguments, is_quiet=True)
        lines = [e for e in result.stdout.splitlines() if "Predicted" in e or "error" in e]
        print_log(f"{' '.join(arguments)}: exit {result.returncode}; {' '.join(lines)}")
        if result.returncode:
            if result.returncode != 2:
                self.violations.append(f"{arguments} exits with {result.returncode}")
            return False
        before = self.fractions
        self.fractions = self.measure_fractions(before, 35 if has_limits else 8)
        print_log(f"    admitted: {before.round(4)} before, {self.fractions.round(4)} after")
        if has_limits and np.any(before - self.fractions > [MAX_LOSS, MAX_INTERACTIVE_LOSS]):
            self.violations.append(f"{arguments} loses {(before - self.fractions).round(4)}")
            print_log(f"VIOLATION, with {self.drains} and frozen slices {self.frozen_slices}")
        return True

    def toggle_drain(self):
        options = [f"--link={name}" for name, each in self.links.items() if each[2]]
        options += [f"--site={site}" for site in SITES if not self.frozen_slices]
        option = self.random.choice(options + 4 * self.drains)
        if option in self.drains:
            self.drains.remove(option)
            self.run_command("undrain", "cluster", option)
        elif self.run_command("drain", "cluster", option):
            self.drains.append(option)

    def toggle_freeze(self):
        if "--no-freeze" not in sys.argv:
            index = self.random.choice([*range(SLICE_COUNT), *self.frozen_slices])
            command = "unfreeze" if index in self.frozen_slices else "freeze"
            self.frozen_slices ^= {index}
            self.run_command(command, "cluster", f"--slice={index}")

    def resize_circuit(self):
        name, gbps = self.random.choice(list(self.links)), self.random.choice([0, 50, 100, 400])
        options = [f"--capacity-gbps={gbps}"] if gbps else []
        if self.run_command("circuit", "resize" if gbps else "retire", "cluster", name, *options):
            self.links[name][2] = gbps

    def add_circuit(self):
        name, sites = f"C{len(self.links)}", self.random.sample(SITES, 2)
        options = "--capacity-gbps=100", "--latency-ms=2"
        if self.run_command("circuit", "add", "cluster", name, *sites, *options):
            self.links[name] = [*sites, 100]

    def migrate_cluster(self):
        self.scenario_count += 1
        name = f"next-{self.scenario_count}"
        directory = self.write_scenario(f"{name}-scenario", 0.7)
        self.cluster.run_command("provision", directory, name, "--from=cluster", is_quiet=True)
        for step, *options in ["prepare"], ["commit", "--slice=1"], ["commit"], ["finish"]:
            if not self.run_command("migrate", step, "cluster", f"--to={name}", *options):
                if step == "prepare":
                    return
                arguments = "migrate", step, "cluster", f"--to={name}", *options, "--force"
                self.run_command(*arguments, has_limits=False)


def run_test(cluster):
    drill, deadline_s = Drill(cluster, int(sys.argv[1])), time.monotonic() + float(sys.argv[2])
    drill.start_cluster()
    actions = [drill.toggle_drain, drill.resize_circuit] * 3 + [drill.toggle_freeze] * 2
    actions += [drill.add_circuit, drill.migrate_cluster]
    while time.monotonic() < deadline_s:
        drill.random.choice(actions)()
    print_node_messages(cluster)
    collect_logs(cluster)
    for command in "status", "events", "verify":
        cluster.run_command(command, "cluster")
    return bool(drill.violations), "no violation", str(drill.violations)


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
