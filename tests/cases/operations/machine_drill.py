"""Run random commands beside faults of machines that `geltrun start` supervises.

Usage: machine_drill.py SEED DURATION_S [--tls] [--static] [--old=OLD_GELTRUN]

A command that fails is repeated. With OLD_GELTRUN, the cluster starts on that release, and is
first upgraded by docs/guides/upgrade.md. Only `--static` includes its `shares static`.
"""

import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import psutil

from geltrun.model.codec import compute_digest
from harness.circuit_cluster import LINKS, SITES, CircuitCluster, write_scenario
from harness.workspace import (
    GELTRUN,
    HarnessError,
    print_log,
    run_program,
    run_reproduction,
    wait_until,
)

NEW_GELTRUN = GELTRUN
MACHINES = {
    "127.0.0.2": ["router-0", "router-1", "controller-0"],
    "127.0.0.3": ["router-2", "controller-1", "replayer-0"],
    "127.0.0.4": ["router-3", "router-5", "controller-0-1", "replayer-1"],
    "127.0.0.5": ["router-4"],
}
DRAINABLE_LINKS, DRAINABLE_SITE = ["FRA-PAR", "AMS-LON", "AMS-FRA-2"], "mil"
SETTLING_TIME_S = 3  # Link readings lag by up to 1 s per hop.


class Drill:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.links = {name: [a, b, gbps] for name, a, b, gbps in LINKS}
        self.drained_at_s, self.frozen_at_s = {}, {}  # by name, and by slice
        self.versions, self.frozen_paths, self.violations = {}, {}, {}
        self.backups, self.off_hosts, self.migration_count = [], set(), 0
        self.peak_utilization, self.is_running = 0.0, True

    def start_cluster(self):
        cluster = self.cluster
        self.rates_gbps = {
            (a, b): self.random.uniform(20, 90) for a in SITES for b in SITES if a != b
        }
        write_scenario(cluster.root / "scenario", rates_gbps=self.rates_gbps)
        rows = [
            f"{node},{host},{cluster.workspace.allocate_port()},data/{node}\n"
            for host, nodes in MACHINES.items()
            for node in nodes
        ]
        (cluster.root / "nodes.csv").write_text("node,host,port,data_directory\n" + "".join(rows))
        cluster.require_success("provision", "scenario", "first")
        cluster.require_success(
            "configure", "scenario", "--deployment=first", "--output=cluster",
            "--inventory=nodes.csv", "--cycle-seconds=20", "--start-delay=15",
        )  # fmt: skip
        if "--tls" in sys.argv:
            cluster.require_success("certify", "cluster", "authority")
        for host in MACHINES:
            shutil.copytree(cluster.directory, cluster.root / "machines" / host)
            self.start_machine(host)
        self.wait_for_model()

    def start_machine(self, host):
        command = [
            self.cluster.workspace.program,
            "start",
            self.cluster.root / "machines" / host,
            "--host",
            host,
        ]
        with (self.cluster.root / f"{host}.stderr").open("a") as file:
            self.cluster.processes[host] = subprocess.Popen(command, stdout=file, stderr=file)

    def list_node_processes(self, host):
        processes, prefix = [], str(self.cluster.root / "machines" / host)
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                paths = (each.path for each in process.open_files())
                if any(e.startswith(prefix) and e.endswith("/node.lock") for e in paths):
                    processes.append(process)
        return processes

    def stop_machine(self, host):
        if process := self.cluster.processes.pop(host, None):
            time.sleep(1)  # A signal during Python's own start is a known issue.
            process.terminate()
            if process.wait(60) or self.list_node_processes(host):
                self.record_violation(f"{host} exited with {process.returncode}, or left a node")

    def record_violation(self, text):
        if time.monotonic() > self.violations.get(text, 0) + 10:
            print_log(f"VIOLATION: {text}")
            self.violations[text] = time.monotonic()

    def monitor_routers(self):
        while self.is_running:
            read_at_s = time.monotonic()
            for site, state in self.cluster.read_router_states().items():
                self.check_router(site, state, read_at_s)
            time.sleep(0.4)

    def check_router(self, site, state, read_at_s):
        status, is_live = state.status, state.capacity_gbps > 0
        if (status.election_id, status.version) < self.versions.get(site, (0, 0)):
            self.record_violation(f"router-{site} went back to an earlier plan")
        self.versions[site] = status.election_id, status.version
        load_gbps = (state.slice_load_gbps - state.policer_drop_gbps).sum(axis=0)
        utilization = (load_gbps[is_live] / state.capacity_gbps[is_live]).max(initial=0)
        self.peak_utilization = max(self.peak_utilization, utilization)
        if utilization > 1.05:
            self.record_violation(f"a link of router-{site} is at {utilization:.0%}")
        bundles = list(dict.fromkeys(frozenset(e[:2]) for e in list(self.links.values())))
        for name, time_s in list(self.drained_at_s.items()):
            if read_at_s < time_s + SETTLING_TIME_S:
                continue
            if name in self.links:
                is_own = state.outgoing_arc // 2 == bundles.index(frozenset(self.links[name][:2]))
                limit_gbps = self.max_member_gbps if name == "AMS-FRA-2" else 0
                is_used = load_gbps[is_own].sum() > limit_gbps * 1.01
            else:
                is_used = SITES[site] == name and load_gbps.sum() > 1.01 * sum(
                    gbps for (source, _), gbps in self.rates_gbps.items() if source == name
                )
            if is_used:
                self.record_violation(f"drained {name} carries traffic at router-{site}")
        index = self.site_slice[site]
        if read_at_s > self.frozen_at_s.get(index, read_at_s) + 5 and status.kind == "plan":
            digest = compute_digest(state.policies.paths)
            if self.frozen_paths.setdefault(site, digest) != digest:
                self.record_violation(f"the frozen paths of router-{site} changed")
                self.frozen_paths[site] = digest
        elif index not in self.frozen_at_s:
            self.frozen_paths.pop(site, None)

    def inject_fault(self, command=None):
        host = self.random.choice(sorted(MACHINES.keys() - self.off_hosts))
        kinds = ["restart", "adopt", "kill", "pause", "all", "command", "command", "none"]
        kind = self.random.choice(kinds)
        print_log(f"fault {kind} on {host}")
        processes = self.list_node_processes(host)
        processes = self.random.sample(processes, min(len(processes), self.random.randint(1, 3)))
        if kind in ("restart", "all"):
            hosts = [host] if kind == "restart" else MACHINES.keys() - self.off_hosts
            for each in hosts:
                self.stop_machine(each)
            for each in hosts:
                self.start_machine(each)
        elif kind == "adopt":
            self.cluster.kill_node(host)
            self.start_machine(host)
        elif kind == "command" and command:
            command.send_signal(self.random.choice([signal.SIGKILL, signal.SIGINT]))
        signals = {"kill": [signal.SIGKILL], "pause": [signal.SIGSTOP, signal.SIGCONT]}
        for signal_number in signals.get(kind, []):
            time.sleep(self.random.uniform(1, 8) * (signal_number == signal.SIGCONT))
            for process in processes:
                with suppress(psutil.Error):
                    process.send_signal(signal_number)

    def run_with_fault(self, *arguments):
        command = self.cluster.start_command(*arguments, "--timeout=25")
        if self.has_faults:
            time.sleep(self.random.uniform(0.3, 5))
            self.inject_fault(command)
        result = self.cluster.finish_command(command)
        for _ in range(4):
            if not result.returncode:
                return
            time.sleep(3)
            result = self.cluster.run_command(*arguments, "--timeout=25")
        self.record_violation(f"{arguments} keeps failing")
        raise HarnessError(result.stdout)

    def toggle_drain(self, name=None):
        name = name or self.random.choice([*DRAINABLE_LINKS, DRAINABLE_SITE, DRAINABLE_SITE])
        option = f"--{'link' if name in self.links else 'site'}={name}"
        if name == DRAINABLE_SITE and (self.frozen_at_s or self.off_hosts):
            return
        if self.drained_at_s.pop(name, None):
            self.run_with_fault("undrain", "cluster", option)
        else:
            self.run_with_fault("drain", "cluster", option, "--force")
            self.drained_at_s[name] = time.monotonic()

    def toggle_freeze(self):
        index = self.random.randrange(2)
        if self.frozen_at_s.pop(index, None):
            self.run_with_fault("unfreeze", "cluster", "--slice", index)
        else:
            self.run_with_fault("freeze", "cluster", "--slice", index)
            self.frozen_at_s[index] = time.monotonic()

    def toggle_power(self):
        host = "127.0.0.5"
        if DRAINABLE_SITE in self.drained_at_s:
            print_log(f"switching {host} {'on' if self.off_hosts else 'off'}")
            self.start_machine(host) if self.off_hosts else self.stop_machine(host)
            self.off_hosts ^= {host}

    def resize_circuit(self):
        gbps = self.random.choice([100, 200, 400, 800])
        self.max_member_gbps = max(self.max_member_gbps, gbps)
        options = "AMS-FRA-1", f"--capacity-gbps={gbps}", "--force"
        self.run_with_fault("circuit", "resize", "cluster", *options)
        self.links["AMS-FRA-1"][2] = gbps

    def add_circuit(self):
        name, sites = f"NEW-{len(self.links)}", self.random.choice([("osl", "mil"), ("lon", "fra")])
        options = "--capacity-gbps=100", "--latency-ms=2"
        self.run_with_fault("circuit", "add", "cluster", name, *sites, *options)
        self.links[name] = [*sites, 100]

    def migrate_cluster(self):
        self.migration_count += 1
        name, cluster = f"next-{self.migration_count}", self.cluster
        source_id = cluster.read_router_states()[0].status.deployment_id
        rates_gbps = {pair: self.random.uniform(5, 120) for pair in self.rates_gbps}
        links = [(circuit_id, *each) for circuit_id, each in self.links.items()]
        cluster.provision_next(name, links=links, rates_gbps=rates_gbps)
        self.run_with_fault("migrate", "prepare", "cluster", "--to", name, "--force")
        self.run_with_fault("migrate", "commit", "cluster", "--to", name, "--slice=1")
        if self.has_faults and self.random.random() < 0.4:
            name = cluster.directory / "migration" / source_id
            name = name if name.exists() else "cluster/deployment"
            self.run_with_fault("migrate", "prepare", "cluster", "--to", name, "--force")
        for step in "commit", "finish":
            self.run_with_fault("migrate", step, "cluster", "--to", name)

    def restore_machine(self):
        machines = self.cluster.root / "machines"
        self.backups.append(self.cluster.root / f"backup-{len(self.backups)}")
        subprocess.run(["cp", "-a", machines, self.backups[-1]], check=False)
        host = self.random.choice(sorted(MACHINES.keys() - self.off_hosts))
        backup = self.random.choice(self.backups)
        print_log(f"restoring {host} from {backup.name}")
        self.stop_machine(host)
        for name in "data", "migration":
            shutil.rmtree(machines / host / name, ignore_errors=True)
            subprocess.run(["cp", "-a", backup / host / name, machines / host], check=False)
        time.sleep(3.5)  # for the monitor's open read
        for role, site in (node.split("-")[:2] for node in MACHINES[host]):
            if role == "router":
                self.versions.pop(int(site), None)
                self.frozen_paths.pop(int(site), None)
        self.start_machine(host)

    def renew_certificates(self):
        if "--tls" in sys.argv:
            self.cluster.require_success("certify", "cluster", "authority")
            host = self.random.choice(sorted(MACHINES.keys() - self.off_hosts))
            source = self.cluster.directory / "certificates"
            run_program("cp", "-a", source, self.cluster.root / "machines" / host)
            self.stop_machine(host)
            self.start_machine(host)

    def upgrade_cluster(self):
        self.migrate_cluster()
        self.add_circuit()
        self.toggle_drain("FRA-PAR")
        self.toggle_drain(DRAINABLE_SITE)
        self.toggle_freeze()
        time.sleep(8)
        self.cluster.workspace.program = NEW_GELTRUN
        if "--static" in sys.argv:
            self.cluster.require_success("shares", "cluster", "static")
        for host in self.random.sample(sorted(MACHINES), len(MACHINES)):
            print_log(f"upgrading {host}")
            self.stop_machine(host)
            self.start_machine(host)
            time.sleep(5)
            self.wait_for_model()
        self.cluster.require_success("shares", "cluster", "dynamic")
        print_log(f"upgraded, with a peak utilization of {self.peak_utilization:.1%}")

    def find_differences(self):
        cluster, states = self.cluster, self.cluster.read_router_states()
        if len(states) < len(SITES) - len(self.off_hosts) or cluster.list_exited_nodes():
            return [f"{sorted(states)} respond, and {cluster.list_exited_nodes()} have exited"]
        intent, topology = cluster.read_intent(), cluster.read_active_network().topology
        names = {*map(topology.get_link_name, intent.drained_links)}
        names |= {SITES[site] for site in intent.drained_sites}
        kinds = [str(each.status.kind) for each in states.values()]
        idle_sites = [s for s, each in states.items() if not each.policies.rate_limit_gbps.any()]
        link_gbps = topology.link_capacity_gbps.tolist()
        checks = {
            f"the routers are {kinds}": set(kinds) == {"plan"},
            f"routers {idle_sites} admit nothing": not idle_sites,
            f"the intent is {intent}": (names, intent.frozen_slices)
            == (set(self.drained_at_s), set(self.frozen_at_s)),
            f"the capacities are {link_gbps}": link_gbps == [e[2] for e in self.links.values()],
            "the deployments differ": len({e.status.deployment_id for e in states.values()}) == 1,
        }
        return [text for text, is_met in checks.items() if not is_met]

    def wait_for_model(self):
        started_at_s = time.monotonic()
        if not wait_until(lambda: not self.find_differences(), 70, 1):
            self.record_violation(str(self.find_differences()))
        fraction = self.cluster.measure_delivered_fraction()
        print_log(f"converged in {time.monotonic() - started_at_s:.0f} s; {fraction:.3f} delivered")

    def run_actions(self, duration_s):
        self.has_faults, self.max_member_gbps = False, 400
        self.site_slice = self.cluster.read_active_network().site_slice
        threading.Thread(target=self.monitor_routers, daemon=True).start()
        if self.cluster.workspace.program != NEW_GELTRUN:
            self.upgrade_cluster()
        elif "--static" in sys.argv:
            self.cluster.require_success("shares", "cluster", "static")
        self.has_faults, end_s = True, time.monotonic() + duration_s
        actions = [self.toggle_drain] * 4 + [self.toggle_freeze, self.toggle_power] * 2
        actions += [self.resize_circuit, self.restore_machine] * 2
        actions += [self.add_circuit, self.migrate_cluster, self.renew_certificates]
        while time.monotonic() < end_s:
            self.random.choice(actions)()
            self.wait_for_model()


def run_test(cluster):
    os.environ["XDG_STATE_HOME"] = str(cluster.root / "state")
    old_paths = (each.removeprefix("--old=") for each in sys.argv if each.startswith("--old="))
    cluster.workspace.program = next(old_paths, NEW_GELTRUN)
    drill = Drill(cluster, int(sys.argv[1]))
    try:
        drill.start_cluster()
        drill.run_actions(float(sys.argv[2]))
    finally:
        drill.is_running = False
        for host in MACHINES:
            drill.stop_machine(host)
    for host in MACHINES:
        source = cluster.root / "machines" / host / "logs"
        shutil.copytree(source, cluster.directory / "logs", dirs_exist_ok=True)
    subprocess.run([NEW_GELTRUN, "verify", cluster.directory], check=False)
    observed = f"{list(drill.violations)}, and a peak utilization of {drill.peak_utilization:.1%}"
    return bool(drill.violations), "no violation", observed


if __name__ == "__main__":
    run_reproduction(run_test, CircuitCluster)
