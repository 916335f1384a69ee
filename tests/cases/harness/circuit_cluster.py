"""A cluster of six sites with named circuits, on which a case runs the operator's commands."""

import json
import shutil
import subprocess
import time

from geltrun.model.intent import Intent, IntentRecord
from geltrun.storage.deployment import read_network
from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.scenario_files import list_site_pairs, write_rates, write_sites, write_table
from harness.workspace import HarnessError, build_environment, print_log, wait_until

SITES = ["ams", "fra", "lon", "par", "mil", "osl"]
# (circuit_id, source, target, capacity_gbps). Site osl has exactly two circuits.
LINKS = [
    ("AMS-FRA-1", "ams", "fra", 400),
    ("AMS-FRA-2", "ams", "fra", 400),
    ("AMS-LON", "ams", "lon", 400),
    ("LON-PAR", "lon", "par", 400),
    ("PAR-MIL", "par", "mil", 400),
    ("FRA-MIL", "fra", "mil", 400),
    ("FRA-PAR", "fra", "par", 400),
    ("OSL-AMS", "osl", "ams", 400),
    ("OSL-LON", "osl", "lon", 400),
]


def write_scenario(
    directory, sites=SITES, links=LINKS, rates_gbps=None, slice_count=2, settings=""
):
    """rates_gbps maps (source, target) to a constant rate. The default is 20 Gbps per pair."""
    write_sites(directory, sites)
    header = "circuit_id,source,target,capacity_gbps,latency_ms"
    write_table(directory / "links.csv", header, [(*link, 2) for link in links])
    # Without a format_version, every release reads it.
    (directory / "scenario.toml").write_text(f"slice_count = {slice_count}\n{settings}")
    rates_gbps = rates_gbps or dict.fromkeys(list_site_pairs(SITES), 20.0)
    row = list(rates_gbps.values())
    write_rates(directory / "traffic", rates_gbps, [row] * 120, 1_700_100_000, 300)
    write_rates(directory / "history", rates_gbps, [row] * 12, 1_700_000_000, 300)
    return directory


class CircuitCluster(Cluster):
    """With ``has_own_directories``, each node runs in root/machines/NODE."""

    def __init__(self, workspace):
        super().__init__(workspace)
        self.commands = []
        self.has_own_directories = True
        self.host = "127.0.0.1"
        self.start_delay_s = 15

    def get_host(self, node):
        return self.host

    def configure_cluster(
        self, cycle_s=30, options=(), provision_options=(), standbys=(), has_tls=False, **scenario
    ):
        if not (self.root / "scenario").exists():
            write_scenario(self.root / "scenario", **scenario)
        self.site_count = len(scenario.get("sites", SITES))
        self.nodes = list_slice_nodes(scenario.get("slice_count", 2))
        self.nodes += [*standbys, *list_routers(self.site_count)]
        self.require_success("provision", "scenario", "first", *provision_options)
        self.write_inventory(self.nodes)
        self.run_configure(self.start_delay_s, cycle_s, options, has_tls, deployment="first")

    def start_cluster(self, has_own_directories=True, **configuration):
        self.has_own_directories = has_own_directories
        self.configure_cluster(**configuration)
        for node in self.nodes:
            if has_own_directories:
                self.copy_directory(node)
            self.start_node(node)
        self.wait_for_plans()

    def wait_for_plans(self, timeout_s=120):
        def has_plans():
            states = self.read_router_states().values()
            return len(states) == self.site_count and all(
                each.status.kind == "plan" and each.status.version for each in states
            )

        if not wait_until(has_plans, timeout_s, 1):
            raise HarnessError(f"a router has no plan after {timeout_s} s")
        if not wait_until(lambda: self.measure_delivered_fraction() > 0.995, 60, 1):
            raise HarnessError(f"delivered fraction is {self.measure_delivered_fraction():.3f}")
        print_log("every router has a plan, and all traffic is delivered")

    def sleep_until_cycle(self, cycle):
        self.read_schedule()  # A case may have configured another cluster.
        super().sleep_until_cycle(cycle)

    def add_circuit(self, circuit_id, *sites):
        options = "--capacity-gbps=400", "--latency-ms=2"
        self.require_success("circuit", "add", "cluster", circuit_id, *sites, *options)

    def copy_with_unreachable_nodes(self, nodes):
        """Return a copy of the operator's directory, from which calls to nodes are refused."""
        directory = shutil.copytree(self.directory, self.root / "partitioned-operator")
        self.set_unreachable_nodes(directory, nodes)
        return directory

    def set_unreachable_nodes(self, directory, nodes):
        inventory = json.loads((directory / "inventory.json").read_text())
        for node in nodes:
            inventory["entries"][node]["port"] = self.workspace.allocate_port()
        (directory / "inventory.json").write_text(json.dumps(inventory))

    def get_node_directory(self, node):
        return self.root / "machines" / node if self.has_own_directories else self.directory

    def copy_directory(self, node):
        shutil.copytree(self.directory, self.get_node_directory(node), dirs_exist_ok=True)

    def distribute_inventory(self):
        for node in self.nodes:
            shutil.copy(self.directory / "inventory.json", self.get_node_directory(node))

    def start_command(self, *arguments, environment=None):
        process = subprocess.Popen(
            [self.workspace.program, *map(str, arguments)], cwd=self.root, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=build_environment(environment),
        )  # fmt: skip
        process.started_at_s = time.monotonic()
        self.commands.append(process)
        return process

    def finish_command(self, process, is_quiet=False):
        output = process.communicate(timeout=280)[0]
        lines = [each for each in output.splitlines() if each.strip() and "%|" not in each]
        if not is_quiet:
            duration_s = time.monotonic() - process.started_at_s
            command = " ".join(process.args[1:])
            print_log(f"geltrun {command}: exit {process.returncode}, {duration_s:.1f} s")
            print("".join(f"    {line[:260]}\n" for line in lines[-8:]), end="", flush=True)
        return subprocess.CompletedProcess(process.args, process.returncode, "\n".join(lines))

    def run_command(self, *arguments, is_quiet=False):
        return self.finish_command(self.start_command(*arguments), is_quiet)

    def require_success(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise HarnessError(f"{arguments} exited with {result.returncode}; expected 0")
        return result

    def provision_next(self, name, **scenario):
        write_scenario(self.root / f"{name}-scenario", **scenario)
        return self.require_success("provision", f"{name}-scenario", name, "--from=cluster")

    def run_migration(self, target, *options):
        for step in "prepare", "commit", "finish":
            self.run_step(step, target, *options)

    def run_step(self, step, target, *options):
        """finish is refused until the last controller has sent plans, so it is retried."""
        for _ in range(15 if step == "finish" else 1):
            if not self.run_command(
                "migrate", step, "cluster", "--to", target, *options
            ).returncode:
                return
            time.sleep(2)
        raise HarnessError(f"migrate {step} --to {target} failed")

    def measure_delivered_fraction(self):
        states = self.read_router_states().values()
        offered_gbps = sum(float(each.offered_gbps.sum()) for each in states)
        return sum(each.delivered_gbps for each in states) / offered_gbps if offered_gbps else 0.0

    def measure_settled_fraction(self, delay_s=15, sample_count=10):
        """Return the highest delivered fraction of sample_count samples after delay_s."""
        time.sleep(delay_s)
        return max(time.sleep(1) or self.measure_delivered_fraction() for _ in range(sample_count))

    def read_intent(self):
        states = self.read_router_states().values()
        entries = (each for state in states for each in state.status.advertisements)
        return Intent.from_records(each for each in entries if isinstance(each, IntentRecord))

    def read_active_network(self):
        deployment_id = next(iter(self.read_router_states().values())).status.deployment_id
        directory = self.directory / "migration" / deployment_id
        return read_network(directory if directory.exists() else self.directory / "deployment")

    def read_json(self, *arguments):
        result = self.run_command(*arguments, "--json", is_quiet=True)
        return None if result.returncode else json.loads(result.stdout)
