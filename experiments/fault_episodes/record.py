"""Runs episodes of overlapping faults and commands on real processes, and records every reply.

experiments/fault_episodes/run.sh OUTPUT_DIRECTORY SEED [--cycle-seconds N] [--kinds A,B]
"""

import argparse
import os
import pickle
import random
import shutil
import signal
import sys
import threading
import time
import uuid
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/cases"))
from harness.cluster import Cluster, list_routers
from harness.faults import FaultLibrary
from harness.generated_cluster import GeneratedCluster
from harness.scenario_files import write_rates, write_table
from harness.workspace import Workspace

from geltrun.storage.deployment import read_network

ROUTERS = ["a1", "a2", "b1", "b2", "c", "d", "e", "f"]
BUNDLES = [
    "a1-a2",
    "b1-b2",
    "a1-b1",
    "a2-c",
    "b2-d",
    "c-d",
    "c-e",
    "d-f",
    "e-f",
    "a1-e",
    "b1-f",
    "a2-d",
]
CLASS_FRACTIONS = {"interactive": 0.15, "default": 0.55, "bulk": 0.3}
FIRST_EPISODE_S, EPISODE_S, FAULT_S = 10, 55, 26
KINDS = [
    "kill",
    "power",
    "wipe",
    "restore",
    "image",
    "pause",
    "kill_controller",
    "pause_controller",
    "kill_replayer",
    "partition",
    "partition",
    "one_way",
    "cut_controller",
    "step_clock",
    "step_clock",
    "wrong_boot",
    "slow_sync",
    "link_down",
    "share_outage",
    "drain_link",
    "drain_router",
    "drain_site",
    "freeze",
    "static",
    "resize",
    "group_power",
    "wrong_region",
    "blackout",
]
POLICY = """[[ceilings]]
max_utilization = 0.8
hard = true
tags = ["leased"]
[[exclusions]]
tags = ["leased"]
classes = ["interactive"]
"""


def build_schedule(generator, kinds, episode_count):
    schedule = []
    for episode in range(episode_count):
        start_s = FIRST_EPISODE_S + episode * EPISODE_S
        for kind in generator.sample(kinds, min(len(kinds), generator.choice((2, 2, 3)))):
            offset_s = generator.choice((0, 0.3, 1, 2, 4, 8)) + generator.random() / 2
            end_s = min(offset_s + generator.choice((0.5, 2, 5, 14, 20, 25)), FAULT_S)
            schedule.append((kind, start_s + offset_s, start_s + end_s, generator.getrandbits(32)))
    return schedule


def write_scenario(directory, generator, schedule, cycle_s, pair_gbps):
    sites = list(dict.fromkeys(name[0] for name in ROUTERS))
    write_table(directory / "sites.csv", "site,latitude,longitude", [(s, "", "") for s in sites])
    write_table(directory / "routers.csv", "router,site", [(r, r[0]) for r in ROUTERS])
    rows = [
        (f"{bundle}.{member}", *bundle.split("-"), 50, generator.randint(2, 6), tag)
        for bundle in BUNDLES
        for member, tag in enumerate(["leased" * (bundle == "a2-d")] * 2)
    ]
    header = "circuit_id,source,target,capacity_gbps,latency_ms,tags"
    write_table(directory / "links.csv", header, rows)
    factors = {site: generator.choice((0.6, 1.0, 1.4)) for site in sites}
    pairs = {(s, t): generator.lognormvariate(0, 0.5) for s in sites for t in sites if s != t}
    history = {
        (*pair, name): pair_gbps * weight * fraction
        for pair, weight in pairs.items()
        for name, fraction in CLASS_FRACTIONS.items()
    }
    rates = [rate * factors[demand[0]] for demand, rate in history.items()]
    write_rates(directory / "traffic", history, [rates] * 300, 1.7e9, cycle_s)
    write_rates(directory / "history", history, [[*history.values()]] * 8, 1.7e9 - 86400, 3600)
    text, faults = "format_version = 4\nslice_count = 2\n", []
    for kind, start_s, end_s, seed in schedule:
        if kind in ("link_down", "share_outage"):
            key, count = ("link", len(rows)) if kind == "link_down" else ("slice", 2)
            for target in {seed % count, seed % count ^ (kind == "link_down" and seed >> 8 & 1)}:
                text += f'[[events]]\nkind = "{kind}"\n{key} = {target}\n'
                text += f"start_cycle = {int(start_s // cycle_s)}\noffset_s = {start_s % cycle_s}\n"
                text += f"duration_s = {end_s - start_s}\n"
                faults.append((kind, target, start_s, end_s))
    (directory / "scenario.toml").write_text(text)
    return faults


def shift_traffic(directory, network, factor):
    traffic, history = (dict(np.load(directory / f"{name}.npz")) for name in ("traffic", "history"))
    site_slice = {name[0]: index for name, index in zip(ROUTERS, network.router_slice, strict=True)}
    factors = [0.3 if site_slice[site] else factor for site in traffic["source"]]
    traffic["rate_gbps"][:] = history["rate_gbps"][0] * factors
    np.savez(directory / "traffic.npz", **traffic)


class EpisodeCluster(GeneratedCluster):
    def start_node(self, node):
        """Each node reads its own boot ID, which a power loss replaces."""
        if not (path := self.root / f"{node}.boot").exists():
            path.write_text(f"{uuid.uuid4()}\n")
        script = f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec env "$@"'
        variables = self.faults.list_variables(node, self.get_node_directory(node))
        prefix = [*self.get_prefix(node), "unshare", "--mount", "sh", "-c", script, "sh"]
        prefix += [f"{name}={value}" for name, value in variables.items()]
        return Cluster.start_node(self, node, "--insecure", prefix=prefix)

    def reboot_machine(self, node):
        (self.root / f"{node}.boot").write_text(f"{uuid.uuid4()}\n")

    def copy_data(self, source, target, is_image):
        """A hard link keeps the marker's birth time, as an image of the disk does."""
        shutil.rmtree(target, ignore_errors=True)

        def copy_file(source_path, target_path):
            is_linked = is_image and "marker" in source_path
            (os.link if is_linked else shutil.copy2)(source_path, target_path)

        shutil.copytree(source, target, copy_function=copy_file)

    def get_data_directory(self, node):
        return self.get_node_directory(node) / "data" / node


class Episodes:
    def __init__(self, cluster):
        self.cluster, self.faults, self.commands, self.samples = cluster, [], [], []
        self.busy_nodes, self.lock = set(), threading.Lock()

    def get_time(self):
        return time.time() - self.cluster.epoch_s

    def run_command(self, *words):
        count = 2 if words[0] == "circuit" else 1
        start_s = self.get_time()
        result = self.cluster.run_command(*words[:count], "cluster", *words[count:], "--timeout=25")
        output = " ".join((result.stdout + result.stderr).split())
        self.commands.append((words, start_s, self.get_time(), result.returncode, output))
        return result.returncode

    def reserve_nodes(self, generator, nodes, count=1):
        with self.lock:
            free_nodes = [node for node in nodes if node not in self.busy_nodes]
            chosen = generator.sample(free_nodes, min(count, len(free_nodes)))
            self.busy_nodes.update(chosen)
        return chosen

    def apply_fault(self, kind, start_s, end_s, seed):
        cluster, generator = self.cluster, random.Random(seed)
        cluster.sleep_until(start_s)
        start_s, nodes, target = self.get_time(), [], None
        if kind.endswith("controller"):
            index = generator.randrange(2)
            own = [n for n in cluster.controllers if n.split("-")[1] == str(index)]
            own = [n for n in own if n not in self.busy_nodes]
            leaders = [
                n for n in own if not getattr(cluster.get_controller_state(n), "is_standby", 1)
            ]
            own = own if generator.random() < 0.3 else leaders
            nodes = self.reserve_nodes(generator, own, len(own))
        elif kind == "kill_replayer":
            nodes = self.reserve_nodes(generator, ["replayer-0", "replayer-1"])
        elif kind in ("step_clock", "wrong_boot"):
            nodes = self.reserve_nodes(generator, cluster.nodes, generator.choice((1, 2, 3)))
        elif kind in ("kill", "power", "wipe", "restore", "image", "pause", "slow_sync"):
            nodes = self.reserve_nodes(generator, cluster.routers)
        elif kind == "group_power":
            nodes = self.reserve_nodes(generator, cluster.routers, 3)
        if kind.startswith("kill") or kind in ("power", "group_power", "wipe", "restore", "image"):
            for node in nodes:
                cluster.kill_node(node)
                if not kind.startswith("kill"):
                    cluster.reboot_machine(node)
                if kind == "wipe":
                    cluster.replace_disk(node)
                elif kind in ("restore", "image"):
                    source = cluster.root / "backups" / node
                    cluster.copy_data(source, cluster.get_data_directory(node), kind == "image")
            cluster.sleep_until(end_s)
            for node in nodes:
                cluster.start_node(node)
        elif kind.startswith("pause"):
            for number in signal.SIGSTOP, signal.SIGCONT:
                for node in nodes:
                    cluster.signal_node(node, number)
                cluster.sleep_until(end_s)
        elif kind in ("step_clock", "wrong_boot", "slow_sync"):
            target = generator.choice((0.7, -0.7, 1.5, -1.5, 3, -3, 20, -20, 3600, -3600))
            values = {"sync_delay_s": 0.4} if kind == "slow_sync" else {"wall_offset_s": target}
            for node in nodes:
                cluster.faults.set_faults(node, **values)
                if kind == "wrong_boot":
                    cluster.kill_node(node)
                    cluster.reboot_machine(node)
                    cluster.start_node(node)
            cluster.sleep_until(end_s)
            for node in nodes:
                cluster.faults.set_faults(node)
        elif kind in ("wrong_region", "blackout"):
            nodes, target = self.restart_region(kind == "blackout", generator, end_s)
        elif kind in ("partition", "one_way", "cut_controller"):
            if kind == "partition":
                target = generator.sample(cluster.routers, generator.choice((1, 2, 3, 4)))
                target += generator.sample(cluster.controllers, generator.choice((0, 1, 2)))
                target += ["operator"] * (generator.random() < 0.3)
                others = [
                    n
                    for n in [*cluster.routers, *cluster.controllers, "operator"]
                    if n not in target
                ]
                pairs = [p for a in target for b in others for p in ((a, b), (b, a))]
            elif kind == "one_way":
                ends = generator.choice(BUNDLES).split("-")
                target = [f"router-{ROUTERS.index(name)}" for name in ends]
                pairs = [tuple(target)]
            else:
                target = generator.sample(cluster.routers, generator.choice((2, 4, 8)))
                pairs = [p for a in nodes for b in target for p in ((a, b), (b, a))]
            cluster.set_blackholes(pairs, True)
            cluster.sleep_until(end_s)
            cluster.set_blackholes(pairs, False)
        else:
            self.apply_command(kind, generator, end_s)
            return
        self.faults.append((kind, (nodes, target), start_s, self.get_time()))
        self.busy_nodes.difference_update(nodes)

    def restart_region(self, is_blackout, generator, end_s):
        """Reboot 5 nodes with one clock error behind a cut. A blackout reboots all nodes."""
        cluster, offset_s = self.cluster, generator.choice((5, 60, 3600, 3600, 1e7, -5, -60, -3600))
        names = generator.choice(("a1 a2 c", "b1 b2 d", "c e d", "a1 e f", "b1 f e")).split()
        region = [f"router-{ROUTERS.index(name)}" for name in names]
        region += generator.sample(cluster.nodes[len(ROUTERS) :], 2)
        nodes = [n for n in (cluster.nodes if is_blackout else region) if n not in self.busy_nodes]
        self.busy_nodes.update(nodes)
        others = [node for node in cluster.nodes if node not in region]
        pairs = [p for a in region for b in others for p in ((a, b), (b, a))]
        for node in nodes:
            cluster.kill_node(node)
            cluster.reboot_machine(node)
        cluster.set_blackholes(pairs, True)
        for node in nodes:
            cluster.faults.set_faults(node, offset_s * (node in region))
            cluster.start_node(node)
        cluster.sleep_until(max(end_s, self.get_time() + 14))
        cluster.set_blackholes(pairs, False)
        time.sleep(generator.choice((0, 0, 3)))
        for node in nodes:
            cluster.faults.set_faults(node)
        return nodes, (region, offset_s)

    def apply_command(self, kind, generator, end_s):
        link = f"{generator.choice(BUNDLES)}.0"
        if kind == "static":
            first, second = ("shares", "static"), ("shares", "dynamic")
        elif kind == "resize":
            first, second = (("circuit", "resize", link, f"--capacity-gbps={g}") for g in (40, 50))
        else:
            name, *target = {
                "drain_link": ("drain", "--link", link, link[:-1] + "1"),
                "drain_router": ("drain", "--router", generator.choice(ROUTERS[:4])),
                "drain_site": ("drain", "--site", generator.choice("abcdef")),
                "freeze": ("freeze", "--slice", str(generator.randrange(2))),
            }[kind]
            first, second = (name, *target), (f"un{name}", *target)
        if self.run_command(*first) != 2:
            self.cluster.sleep_until(end_s)
            for _ in range(6):
                if not self.run_command(*second):
                    break
                time.sleep(3)

    def back_up_routers(self):
        for node in set(self.cluster.routers) - self.busy_nodes:
            self.cluster.signal_node(node, signal.SIGSTOP)
            source = self.cluster.get_data_directory(node)
            self.cluster.copy_data(source, self.cluster.root / "backups" / node, True)
            self.cluster.signal_node(node, signal.SIGCONT)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("--cycle-seconds", type=int, default=300)
    parser.add_argument("--episodes", type=int, default=10)
    parser.add_argument("--pair-gbps", type=float, default=11)
    parser.add_argument("--shift", type=float, help="of slice 0's traffic, so that it needs loans")
    parser.add_argument("--no-controllers", action="store_true", help="stop them after 5 s")
    parser.add_argument("--kinds", default=",".join(KINDS))
    arguments = parser.parse_args()
    generator, root = random.Random(arguments.seed), arguments.output_directory.resolve()
    root.mkdir(parents=True)
    os.environ.update(KEEP_DIRECTORY="1", XDG_STATE_HOME=str(root / "state"))
    schedule = build_schedule(generator, arguments.kinds.split(","), arguments.episodes)
    with Workspace(root) as workspace:
        options = arguments.cycle_seconds, arguments.pair_gbps
        scheduled_faults = write_scenario(root / "scenario", generator, schedule, *options)
        policy = workspace.write_file("policy.toml", POLICY)
        workspace.run_geltrun(
            "provision", "scenario", "deployment", "--workers=1", "--policy", policy
        )
        network = read_network(root / "deployment")
        if arguments.shift:
            shift_traffic(root / "scenario", network, arguments.shift)
        cluster = EpisodeCluster(workspace, network, 2, True)
        cluster.nodes[: cluster.network.topology.site_count] = list_routers(len(ROUTERS))
        cluster.faults = FaultLibrary(root, cluster.nodes)
        cluster.configure(25)
        cluster.start_nodes()
        episodes = Episodes(cluster)
        episodes.faults += scheduled_faults
        cluster.sleep_until(5)
        episodes.back_up_routers()
        for node in cluster.controllers if arguments.no_controllers else ():
            cluster.kill_node(node)
        for entry in schedule:
            if entry[0] not in ("link_down", "share_outage", "none"):
                threading.Thread(target=episodes.apply_fault, args=entry, daemon=True).start()
        with (root / "record.pickle").open("wb") as file:
            while (
                time_s := episodes.get_time()
            ) < FIRST_EPISODE_S + arguments.episodes * EPISODE_S:
                states = cluster.get_states(0.3)
                for node, state in zip(cluster.routers, states, strict=True):
                    if state is None:
                        cluster.close_channel(node)
                exits = cluster.list_exited_nodes()
                pickle.dump((time_s, states, episodes.faults, episodes.commands, exits), file)
                file.flush()
                time.sleep(max(time_s + 0.4 - episodes.get_time(), 0))
    os._exit(0)


if __name__ == "__main__":
    main()
