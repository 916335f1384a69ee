"""Run random maintenance commands, backups and restores, and compare the cluster with a model.

Usage: restore_drill.py SEED DURATION_S [OLD_GELTRUN]

With OLD_GELTRUN, the cluster and its first backups are of that release, and each node is upgraded
at its next restart. One router is never restored, so no confirmed command may be lost.
"""

import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import print_log, run_program, run_reproduction, wait_until
from operations.rolling_upgrade import NEW_GELTRUN, collect_logs, print_node_messages

DRAINABLE_LINKS = ["AMS-FRA-2", "FRA-PAR"]


class Drill:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.drained_links, self.frozen_slices, self.backups = set(), set(), []
        self.capacity_gbps, self.added_count = 400, 0

    def back_up_machines(self):
        target = self.cluster.root / f"backup-{len(self.backups)}"
        subprocess.run(["cp", "-a", self.cluster.root / "machines", target], check=False)
        self.backups.append(target)

    def restore_machines(self):
        cluster, backup = self.cluster, self.random.choice(self.backups)
        spared_node = f"router-{self.random.randrange(len(SITES))}"
        nodes = [e for e in cluster.nodes if e != spared_node and (backup / e).exists()]
        nodes = self.random.sample(nodes, self.random.choice([1, 2, 4, len(nodes)]))
        method = self.random.choice(["replace", "overwrite", "data", "wipe"])
        print_log(f"{method} {nodes} from {backup.name}")
        for node in nodes:
            cluster.kill_node(node)
        for node in nodes:
            source, target = backup / node, cluster.get_node_directory(node)
            if method == "data":
                source, target = source / "data", target / "data"
            if method != "overwrite":
                shutil.rmtree(target, ignore_errors=True)
            source = cluster.directory if method == "wipe" else source
            run_program("cp", "-aT", source, target)
            cluster.start_node(node)

    def restart_nodes(self):
        nodes = self.random.sample(self.cluster.nodes, self.random.choice([1, 3, 10]))
        print_log(f"restart {nodes}")
        for node in nodes:
            self.cluster.kill_node(node)
        for node in nodes:
            self.cluster.start_node(node)

    def toggle_drain(self):
        name = self.random.choice(DRAINABLE_LINKS)
        link = [each[0] for each in LINKS].index(name)
        command = "undrain" if link in self.drained_links else "drain"
        if not self.cluster.run_command(command, "cluster", "--link", name).returncode:
            self.drained_links ^= {link}

    def toggle_freeze(self):
        index = self.random.randrange(2)
        command = "unfreeze" if index in self.frozen_slices else "freeze"
        self.cluster.require_success(command, "cluster", "--slice", index)
        self.frozen_slices ^= {index}

    def resize_circuit(self):
        self.capacity_gbps += 10
        option = f"--capacity-gbps={self.capacity_gbps}"
        self.cluster.require_success("circuit", "resize", "cluster", "AMS-FRA-1", option)

    def add_site(self):
        cluster = self.cluster
        if cluster.site_count > len(SITES):
            return
        links = [(*LINKS[0][:3], self.capacity_gbps), *LINKS[1:]]
        links += [("VIE-FRA", "vie", "fra", 400), ("VIE-MIL", "vie", "mil", 400)]
        cluster.provision_next("added", sites=[*SITES, "vie"], links=links)
        inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "added.csv")
        cluster.run_step("prepare", "added", f"--inventory={inventory}", "--force")
        if cluster.workspace.program != NEW_GELTRUN or len(sys.argv) > 3:
            cluster.distribute_inventory()
        cluster.run_step("commit", "added")
        cluster.nodes.append("router-6")
        cluster.site_count += 1
        cluster.copy_directory("router-6")
        cluster.start_node("router-6")
        cluster.run_step("finish", "added")

    def find_violations(self):
        cluster = self.cluster
        states = cluster.read_router_states()
        if len(states) < cluster.site_count or cluster.list_exited_nodes():
            return [f"{sorted(states)} respond, and {cluster.list_exited_nodes()} have exited"]
        intent, fraction = cluster.read_intent(), cluster.measure_delivered_fraction()
        link_gbps = cluster.read_active_network().topology.compute_link_capacity()
        kinds = [str(each.status.kind) for each in states.values()]
        checks = {
            f"the routers are {kinds}": set(kinds) == {"plan"},
            f"{fraction:.3f} is delivered": fraction > 0.99,
            f"the intent is {intent}": (intent.drained_links, intent.frozen_slices)
            == (self.drained_links, self.frozen_slices),
            f"the capacity is {link_gbps[0, 0]}": link_gbps[0, 0] == self.capacity_gbps,
            "the deployments differ": len({e.status.deployment_id for e in states.values()}) == 1,
        }
        return [text for text, is_met in checks.items() if not is_met]


def run_test(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    cluster.workspace.program = sys.argv[3] if len(sys.argv) > 3 else NEW_GELTRUN
    cluster.start_cluster(cycle_s=20)
    drill, end_s = Drill(cluster, int(sys.argv[1])), time.monotonic() + float(sys.argv[2])
    drill.back_up_machines()
    drill.resize_circuit()
    drill.back_up_machines()
    cluster.workspace.program = NEW_GELTRUN
    actions = [drill.restore_machines] * 4 + [drill.toggle_drain] * 2 + [drill.back_up_machines]
    actions += [drill.restart_nodes, drill.toggle_freeze, drill.resize_circuit, drill.add_site]
    violations = []
    while time.monotonic() < end_s and not violations:
        drill.random.choice(actions)()
        time.sleep(2)
        if not wait_until(lambda: not drill.find_violations(), 70, 1):
            violations = drill.find_violations()
    print_node_messages(cluster)
    collect_logs(cluster)
    for command in ("status",), ("migrate", "status"), ("verify",):
        cluster.run_command(*command, "cluster")
    return bool(violations), "the cluster converges to the model", violations or "it does"


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
