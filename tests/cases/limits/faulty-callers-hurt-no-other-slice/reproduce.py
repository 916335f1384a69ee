"""A faulty controller and an observer must cost the other slices neither traffic nor links."""

import json
import os
import random
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from geltrun.node.frames.sockets import raise_descriptor_limit
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.storage.deployment import read_network
from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

OPTIONS = dict(each[2:].split("=") for each in sys.argv[1:] if "=" in each)
PRESET, SEED = OPTIONS.get("preset", "small"), int(OPTIONS.get("seed", 1))
CYCLE_S, WARM_UP_S = 60, 15
CALLER_PATH = Path(__file__).resolve().with_name("faulty_caller.py")


class MeasuredCluster(Cluster):
    def get_channel(self, node, caller=OPERATOR):
        """All observers share their limits with the faulty one."""
        return super().get_channel(node, caller)

    def read_counters(self):
        """Return [router, (time, admitted bytes)]."""
        if not all(states := self.get_states(20)):
            raise HarnessError(f"{states.count(None)} routers have not responded")
        return np.array([(each.time_s, each.admitted_byte_count.sum()) for each in states])


def run_callers(cluster, slice_index, router):
    """Return once both have sent every kind of request."""
    workspace, names = cluster.workspace, [f"controller-{slice_index}", OBSERVER]
    commands = {n: (sys.executable, CALLER_PATH, cluster.directory, n, router, SEED) for n in names}
    processes = {n: workspace.start_process(f"faulty-{n}", each) for n, each in commands.items()}
    accepted_counts = Counter()
    for name, process in processes.items():
        status, output = process.wait(900), workspace.read_output(f"faulty-{name}")
        print_log(name, "\n" + output)
        if status:
            raise HarnessError(f"the faulty {name} has exited with {status}")
        for record in (json.loads(line) for line in output.splitlines() if line.startswith("{")):
            accepted_counts[record["phase"]] += record["results"].get("accepted", 0)
    if not (accepted_counts["plans"] and accepted_counts["generations"]):
        raise HarnessError(f"the router has accepted only {accepted_counts}")


def measure_run(workspace, network, slice_index, run_load):
    """Return the Gbps that each slice admits, the links' failures, and the seconds measured."""
    for path in [workspace.root / "cluster", workspace.root / "authority"]:
        shutil.rmtree(path, ignore_errors=True)
    with MeasuredCluster(workspace) as cluster:
        cluster.nodes = list_routers(network.topology.router_count)
        cluster.nodes += list_slice_nodes(network.slice_count)
        for index, node in enumerate(cluster.nodes):  # Separate hosts have the shortest hold time.
            cluster.hosts[node] = f"127.0.{1 + index // 250}.{1 + index % 250}"
            workspace.get_output_path(node).unlink(missing_ok=True)
        cluster.write_inventory(cluster.nodes)
        start_delay_s = 10 + 3 * len(cluster.nodes) // len(os.sched_getaffinity(0))
        cluster.run_configure(start_delay_s, CYCLE_S, has_tls="--tls" in sys.argv)
        cluster.start_nodes()
        cluster.sleep_until(WARM_UP_S)
        cluster.kill_node(f"controller-{slice_index}")
        first_counters, start_s = cluster.read_counters(), time.time()
        run_load(cluster)
        duration_s = time.time() - start_s
        elapsed_s, byte_count = (cluster.read_counters() - first_counters).T
        failures = [
            (node, entry["time_s"])
            for node in cluster.routers
            for entry in cluster.read_log_entries(node, "LinkStatusChanged")
            if entry["time_s"] > start_s and not entry["is_up"]
        ]
        failures += cluster.list_exited_nodes().items()
    return np.bincount(network.router_slice, 8e-9 * byte_count / elapsed_s), failures, duration_s


def reproduce_bug(workspace):
    raise_descriptor_limit()
    workspace.run_geltrun("generate", PRESET, "scenario", f"--seed={SEED}", "--hold-peak")
    path = workspace.root / "scenario/scenario.toml"
    path.write_text(path.read_text().split("[[events]]")[0])  # no faults
    workspace.run_geltrun("provision", "scenario", "deployment", timeout_s=1800)
    network = read_network(workspace.root / "deployment")
    slice_index = random.Random(SEED).randrange(network.slice_count)
    bundle_count = np.bincount(network.topology.arc_tail)
    router = max(network.find_slice_routers(slice_index), key=bundle_count.__getitem__)

    def run_load(cluster):
        time.sleep(60) if IS_CONTROL else run_callers(cluster, slice_index, router)

    gbps, failures, duration_s = measure_run(workspace, network, slice_index, run_load)
    reference_gbps, reference_failures, _ = measure_run(
        workspace, network, slice_index, lambda _: time.sleep(duration_s)
    )
    if reference_failures:
        raise HarnessError(f"the run without faulty callers has the failures {reference_failures}")
    print_log("Gbps by slice:", gbps.round(1), "reference:", reference_gbps.round(1), failures)
    fraction = np.delete(gbps / reference_gbps, slice_index).min()
    return (
        bool(failures) or not fraction >= 0.99,
        "the other slices admit 99% of a run without the faulty callers, and no link goes down",
        f"{fraction:.2%} in the worst slice and {len(failures)} failures in {duration_s:.0f} s",
    )


run_reproduction(reproduce_bug)
