"""B3, C40, C55: no overload and no policer drop while loans move under faults and commands.

Three slices swap a flood every 25 s. Routers are restarted and paused, share messages are lost,
and an operator freezes slices, changes the share mode and migrates between two sets of shares.
Usage: loan_drill.py SEED DURATION_S [--commands]
"""

import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import numpy as np

from harness.ring_cluster import RingCluster, write_constant_scenario
from harness.workspace import GELTRUN, run_reproduction

SEED, DURATION_S, CYCLE_S = int(sys.argv[1]), float(sys.argv[2]), 25
LINKS = [(site, hub, 400, 400) for site in range(3) for hub in (3, 4)]
LINKS += [(3, 5, 100, 100), (4, 5, 60, 60)]
PAIRS = [(site, 5) for site in range(5)]


def print_log(cluster, *values):
    print(f"{time.time() - cluster.epoch_s:6.1f}", *values, flush=True)


def run_geltrun(cluster, *arguments):
    command = [GELTRUN, *arguments]
    result = subprocess.run(command, cwd=cluster.root, capture_output=True, text=True)
    print_log(
        cluster, *arguments, result.returncode, result.stderr[-300:] * bool(result.returncode)
    )
    return result


def inject_faults(cluster, end_s, max_interval_s):
    rng = random.Random(SEED)
    while time.time() < end_s:
        time.sleep(rng.uniform(2, max_interval_s))
        nodes, is_pause = rng.sample(cluster.routers, rng.randint(1, 2)), rng.random() < 0.4
        print_log(cluster, "pause" if is_pause else "kill", *nodes)
        for node in nodes:
            cluster.signal_node(node, signal.SIGSTOP) if is_pause else cluster.kill_node(node)
        for node in nodes:
            time.sleep(rng.choice([0, 1, 3, 6]))
            cluster.signal_node(node, signal.SIGCONT) if is_pause else cluster.start_node(node)
            print_log(cluster, "resume", node)


def run_commands(cluster, end_s):
    rng = random.Random(SEED)
    while time.time() < end_s:
        target, index = rng.choice(["target", "deployment"]), f"--slice={rng.randrange(3)}"
        options = "cluster", f"--to={target}"
        commands = [
            ("migrate", "prepare", *options, "--force"),
            ("migrate", "commit", *options, "--force", index),
            ("migrate", "commit", *options, "--force"),
            ("migrate", "finish", *options),
        ][: rng.randint(2, 4)]
        commands += rng.choice(
            [
                [("shares", "cluster", mode) for mode in ("static", "dynamic")],
                [(name, "cluster", index) for name in ("freeze", "freeze", "unfreeze")],
            ]
        )
        for command in commands:
            if time.time() < end_s:
                run_geltrun(cluster, *command)
                time.sleep(rng.uniform(0, 6))


def find_violations(cluster):
    states = [each for each in cluster.get_states(0.25) if each]
    for state in states:
        capacity_gbps = np.where(state.capacity_gbps > 0, state.capacity_gbps, np.inf)
        if (load := (state.slice_load_gbps.sum(axis=0) / capacity_gbps).max()) > 1.0001:
            yield f"router-{state.status.site} has a load of {load:.1%}"
        if (drop_gbps := state.policer_drop_gbps.sum(axis=1)).max() > 0.05:
            yield f"router-{state.status.site} polices {drop_gbps.round(1)} Gbps"


def run_test(workspace):
    rng = np.random.default_rng(SEED)
    events = "".join(
        f'[[events]]\nkind = "share_outage"\nslice = {rng.integers(3)}\n'
        f"start_cycle = {cycle}\nend_cycle = {cycle + 1}\n"
        for cycle in range(2, 40, 3)
    )
    history_gbps = dict(zip(PAIRS, [80, 30, 20, 2, 2], strict=True))
    scenario = workspace.root / "scenario"
    write_constant_scenario(scenario, LINKS, history_gbps, history_gbps, CYCLE_S, 3, events)
    traffic = dict(np.load(scenario / "traffic.npz"))
    traffic["rate_gbps"] = rng.choice([1.0, 1.0, 170.0], traffic["rate_gbps"].shape)
    np.savez(scenario / "traffic.npz", **traffic)
    with RingCluster(workspace, start_delay_s=20) as cluster:
        cluster.start_cluster()
        end_s, has_commands = time.time() + DURATION_S, "--commands" in sys.argv
        arguments = cluster, end_s, 40 if has_commands else 14
        threads = [threading.Thread(target=inject_faults, args=arguments)]
        if has_commands:
            scenario = shutil.copytree(cluster.root / "scenario", cluster.root / "next")
            history = dict(np.load(scenario / "history.npz"))
            history["rate_gbps"][:] = [15, 30, 85, 2, 2]
            np.savez(scenario / "history.npz", **history)
            provision_options = "--from=cluster", "--training-samples=20", "--workers=1"
            run_geltrun(cluster, "provision", "next", "target", *provision_options)
            threads.append(threading.Thread(target=run_commands, args=(cluster, end_s)))
        print_log(cluster, cluster.root, cluster.network.site_slice)
        for thread in threads:
            thread.start()
        previous = []
        while any(thread.is_alive() for thread in threads):
            if (violations := list(find_violations(cluster))) != previous:
                print_log(cluster, "   ", previous := violations)
            time.sleep(0.2)
        time.sleep(6)
        result = run_geltrun(cluster, "verify", "cluster")
        print(result.stdout)
        crashed_nodes = [node for node in cluster.nodes if "Traceback" in cluster.read_output(node)]
        return bool(crashed_nodes), f"nodes with an exception: {crashed_nodes}; see the timeline"


run_reproduction(run_test)
