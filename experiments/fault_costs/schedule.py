"""The network, its faults and the cluster that runs them."""

import csv
import json
import math
import shutil
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np
from scipy.sparse.csgraph import shortest_path

SAMPLE_INTERVAL_S = 0.1
RPC_TIMEOUT_S = 3.0
RESOURCE_INTERVAL_S = 10
MAIN_HOST, REGION_HOST = "127.0.0.1", "127.0.0.2"
# The default wait after each fault has ended.
RECOVERY_WAITS_S = {
    "router-restart": 25,
    "router-outage": 50,
    "relay-outage": 50,
    "machine-outage": 80,
    "region-outage": 190,
    "region-pause": 70,
    "region-cut": 70,
    "region-and-controller": 25,
    "link-flap": 24,
    "router-flap": 60,
    "full-restart": 180,
    "rolling-restart": 50,
    "idle": 60,
}
FLAPPING_ROUTER_COUNT, FLAP_PERIOD_S, FLAP_DOWN_S = 4, 6, 3
LEASE_STATES = ["unspecified", "plan", "repair", "bridge", "safe", "empty"]
MAX_RELAY_PEER_COUNT = 96


class Network:
    """The topology, slices and peak matrix of a fixture. Bundle b has the arcs 2b and 2b + 1.

    A `site` of this package is a router. The scenario's sites, which may have several routers and
    between which its traffic flows, are `locations`.
    """

    def __init__(self, fixture_directory: Path) -> None:
        location_rows = read_rows(fixture_directory / "generated/sites.csv")
        location_index = {row["site"]: index for index, row in enumerate(location_rows)}
        routers_path = fixture_directory / "generated/routers.csv"
        # The key that names one router in a scenario's event and in `plan --fail-KEY`.
        self.router_key = "router" if routers_path.exists() else "site"
        router_rows = read_rows(routers_path) if routers_path.exists() else location_rows
        self.site_names = [row[self.router_key] for row in router_rows]
        self.site_location = np.array([location_index[row["site"]] for row in router_rows])
        self.site_count = site_count = len(self.site_names)
        site_index = {name: index for index, name in enumerate(self.site_names)}
        self.arc_index = np.full((site_count, site_count), -1)
        self.bundle_links, tails, heads, capacities_gbps = [], [], [], []
        latency_ms = np.zeros((site_count, site_count))
        for link, row in enumerate(read_rows(fixture_directory / "generated/links.csv")):
            source, target = site_index[row["source"]], site_index[row["target"]]
            if self.arc_index[source, target] < 0:
                self.arc_index[source, target], self.arc_index[target, source] = (
                    len(tails),
                    len(tails) + 1,
                )
                tails += [source, target]
                heads += [target, source]
                self.bundle_links.append([])
                capacities_gbps.append(0.0)
                latency_ms[source, target] = latency_ms[target, source] = (
                    float(row["latency_ms"]) + 1e-9
                )
            self.bundle_links[self.arc_index[source, target] // 2].append(link)
            capacities_gbps[self.arc_index[source, target] // 2] += float(row["capacity_gbps"])
        self.arc_tail, self.arc_head = np.array(tails), np.array(heads)
        self.capacity_gbps = np.repeat(capacities_gbps, 2)
        self.distance_ms = shortest_path(latency_ms)
        slice_rows = read_rows(fixture_directory / "simulation/slices.csv")
        self.site_slice = np.array([int(row["slice"]) for row in slice_rows])[self.site_location]
        self.slice_count = int(self.site_slice.max()) + 1
        self.traffic = dict(np.load(fixture_directory / "generated/traffic.npz"))
        self.peak_row = int(self.traffic["rate_gbps"].sum(axis=1).argmax())
        sources, targets = (
            [location_index[name] for name in self.traffic[key]] for key in ("source", "target")
        )
        self.location_gbps = np.zeros((len(location_rows), len(location_rows)))
        self.location_gbps[sources, targets] = self.traffic["rate_gbps"][self.peak_row]
        # [site, site], in equal parts at both ends; where traffic really ends depends on its paths.
        fraction = self.compute_ingress_fractions(np.ones(site_count))
        self.demand_gbps = self.location_gbps[np.ix_(self.site_location, self.site_location)]
        self.demand_gbps *= np.outer(fraction, fraction)
        self.relays = self.find_relays()
        sites = np.argsort(-self.demand_gbps.sum(axis=1)).tolist()
        self.region = self.find_adjacent_sites(sites[0], site_count // 4, is_region=True)
        self.router = next(site for site in sites if site not in self.relays + self.region)
        self.relay = next(site for site in sites if site in self.relays)
        self.machine = self.find_adjacent_sites(self.router, min(6, len(self.region)), self.relays)
        # [site]; each fault affects whole groups, and delivered traffic is summed by group.
        groups = [self.router], [self.relay], self.machine, self.region
        memberships = np.array([np.isin(np.arange(site_count), group) for group in groups])
        self.site_group = np.unique(memberships, axis=1, return_inverse=True)[1].ravel()

    def compute_ingress_fractions(self, is_in_service: np.ndarray) -> np.ndarray:
        """Return each router's part of its location's traffic."""
        router_count = np.bincount(self.site_location, is_in_service)
        return is_in_service / np.maximum(router_count, 1)[self.site_location]

    def find_relays(self) -> list[int]:
        """Return each slice's most central router, which is its relay."""
        degree = np.bincount(self.arc_tail, minlength=self.site_count)
        peer_count = np.bincount(self.site_slice)[self.site_slice] + self.slice_count + 2 * degree
        order = np.lexsort(
            (
                (self.distance_ms[:: max(self.site_count // 16, 1)] ** 2).sum(axis=0),
                peer_count > MAX_RELAY_PEER_COUNT,
            )
        )
        return [int(order[self.site_slice[order] == index][0]) for index in range(self.slice_count)]

    def find_adjacent_sites(
        self, centre: int, site_count: int, excluded_sites=(), is_region=False
    ) -> list[int]:
        """Return a connected set of `site_count` sites, added in order of latency from `centre`.

        A region has all routers of its locations, and so may be larger.
        """

        def list_added_sites(site: int) -> list[int]:
            is_sibling = self.site_location == self.site_location[site]
            return np.flatnonzero(is_sibling).tolist() if is_region else [site]

        sites = list_added_sites(centre)
        while len(sites) < site_count:
            frontier = set(self.arc_head[np.isin(self.arc_tail, sites)].tolist())
            candidates = sorted(frontier - {*sites, *excluded_sites})
            sites += list_added_sites(
                min(candidates, key=lambda site: self.distance_ms[centre, site])
            )
        return sites


def read_rows(path: Path) -> list[dict]:
    with path.open() as file:
        return list(csv.DictReader(file))


def read_json_lines(path: Path) -> list[dict]:
    records = []
    for line in path.read_text().splitlines():
        with suppress(ValueError):
            records.append(json.loads(line))
    return records


def run_geltrun(options, *arguments, allowed_statuses=(0,)) -> str:
    command = [str(argument) for argument in (options.executable, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode not in allowed_statuses:
        raise RuntimeError(
            f"{command[:3]} exited with status {result.returncode}: {result.stderr[-2000:]}"
        )
    return result.stdout


def build_fixture(options) -> None:
    """Generate and provision the network. A simulation compiles the solver and lists slices."""
    generated, deployment, simulation = (
        options.fixture_directory / name for name in ("generated", "deployment", "simulation")
    )
    if not generated.exists():
        arguments = ["--seed", options.seed, "--hold-peak", *options.generate_options.split()]
        run_geltrun(options, "generate", options.preset, generated, *arguments)
    if not deployment.exists():
        run_geltrun(options, "provision", generated, deployment)
    if not (simulation / "slices.csv").exists():
        arguments = ["--deployment", deployment, "--cycles", 1, "--output", simulation]
        run_geltrun(options, "simulate", generated, *arguments, allowed_statuses=(0, 1))
    else:
        with tempfile.TemporaryDirectory() as directory:
            arguments = ["--cycles", 2, "--output", f"{directory}/demo"]
            run_geltrun(options, "simulate", *arguments, allowed_statuses=(0, 1))


def build_schedule(options, network: Network) -> dict:
    """Return the scenario's `events`, and the `phases` in which the optimum is constant."""
    events, phases, now_s, cycle_s = [], [], 0, options.cycle_seconds

    def add_event(kind: str, start_s: float, cycle_count: int = 0, **target) -> None:
        cycle, offset_s = divmod(start_s, cycle_s)
        end = {"end_cycle": int(cycle) + cycle_count} if cycle_count else {}
        events.append(
            {"kind": kind, **target, "start_cycle": int(cycle), "offset_s": offset_s, **end}
        )

    def add_router_event(kind: str, start_s: float, site: int, cycle_count: int = 0) -> None:
        add_event(kind, start_s, cycle_count, **{network.router_key: network.site_names[site]})

    def add_phase(name: str, duration_s: int, sites, down_sites=(), down_bundles=()) -> None:
        nonlocal now_s
        phases.append(
            {
                "name": name,
                "start_s": now_s,
                "end_s": now_s + duration_s,
                "affected_sites": list(sites),
                "down_sites": list(down_sites),
                "down_bundles": list(down_bundles),
            }
        )
        now_s += duration_s

    def add_outage(name: str, kind: str, sites: list[int], recovery_s: int) -> None:
        for site in sites:
            add_router_event(kind, now_s, site, 1)
        add_phase(f"{name}: down", cycle_s, sites, sites)
        add_phase(f"{name}: return", recovery_s, sites)

    def add_link_outage(names: tuple[str, str], bundles: list[int], sites, up_s: int) -> None:
        for link in (link for bundle in bundles for link in network.bundle_links[bundle]):
            add_event("link_down", now_s, 1, link=link)
        add_phase(names[0], cycle_s, sites, down_bundles=bundles)
        add_phase(names[1], up_s, sites)

    region, router, all_sites = network.region, network.router, range(network.site_count)
    region_gbps = np.bincount(network.site_slice[region], network.demand_gbps[region].sum(axis=1))
    killed_slice = int(region_gbps.argmax())
    bundle = int(network.capacity_gbps.argmax()) // 2
    add_phase("no fault", options.warm_up_seconds, all_sites)
    for name, _, seconds in (fault.partition(":") for fault in options.faults):
        wait_s = int(seconds or min(RECOVERY_WAITS_S[name], options.recovery_seconds))
        if name == "router-restart":
            add_router_event("router_restart", now_s, router)
            add_phase(name, wait_s, [router])
        elif name in ("router-outage", "relay-outage"):
            add_outage(
                name,
                "router_restart",
                [router if name == "router-outage" else network.relay],
                wait_s,
            )
        elif name == "machine-outage":
            add_outage(name, "router_power_loss", network.machine, wait_s)
        elif name == "region-outage":
            add_outage(name, "router_power_loss", region, wait_s)
        elif name == "region-pause":
            add_outage(name, "router_pause", region, wait_s)
        elif name == "region-cut":
            is_cut = np.isin(network.arc_tail, region) != np.isin(network.arc_head, region)
            bundles = np.flatnonzero(is_cut[::2]).tolist()
            add_link_outage((f"{name}: down", f"{name}: return"), bundles, region, wait_s)
        elif name == "region-and-controller":
            add_event("controller_kill", now_s + 5, 4, slice=killed_slice)
            add_outage(name, "router_power_loss", region, 3 * cycle_s + 5)
            add_phase(f"{name}: controller returns", wait_s, region)
        elif name == "link-flap":  # A scenario's link stays down for at least one cycle.
            for index, up_s in enumerate((3, 3, wait_s), 1):
                names = f"{name}: down {index}", f"{name}: up {index}"
                add_link_outage(names, [bundle], all_sites, up_s)
        elif name == "router-flap":  # The optimum of both phases is that of the whole network.
            sites = [network.relay, *network.machine[: FLAPPING_ROUTER_COUNT - 1]]
            for index, site in enumerate(sites):
                for start_s in range(index, cycle_s - FLAP_DOWN_S, FLAP_PERIOD_S):
                    target = {network.router_key: network.site_names[site]}
                    add_event(
                        "router_power_loss", now_s + start_s, duration_s=FLAP_DOWN_S, **target
                    )
            add_phase(f"{name}: flapping", cycle_s, sites)
            add_phase(f"{name}: stable", wait_s, sites)
        elif name == "full-restart":
            for site in all_sites:
                add_router_event("router_restart", now_s, site)
            add_phase(name, wait_s, all_sites)
        elif name == "rolling-restart":
            for site in all_sites:
                add_router_event("router_restart", now_s + site, site)
            add_phase(name, network.site_count + wait_s, all_sites)
        elif name == "idle":
            add_phase(name, wait_s, all_sites)
    cycle_count = math.ceil(now_s / cycle_s)
    phases[-1]["end_s"] = cycle_count * cycle_s
    return {
        "events": events,
        "phases": phases,
        "cycle_count": cycle_count,
        "cycle_s": cycle_s,
        "region": region,
        "router": router,
        "relays": network.relays,
        "killed_slice": killed_slice,
        "bundle": bundle,
    }


def configure_cluster(options, network: Network, schedule: dict) -> dict[str, str]:
    """Write the scenario and the cluster directory. Return each node's address."""
    scenario_directory = options.output_directory / "scenario"
    shutil.copytree(options.fixture_directory / "generated", scenario_directory)
    rate_gbps = np.tile(
        network.traffic["rate_gbps"][network.peak_row], (schedule["cycle_count"], 1)
    )
    np.savez(
        scenario_directory / "traffic.npz",
        **network.traffic | {"rate_gbps": rate_gbps, "interval_s": float(schedule["cycle_s"])},
    )
    format_version = 4 if network.router_key == "router" else 3
    lines = [
        f"format_version = {format_version}",
        f"slice_count = {network.slice_count}",
        f"seed = {options.seed}",
    ]
    lines.append(f"controllers_per_slice = {1 + options.standbys}")
    for event in schedule["events"]:
        lines += ["[[events]]", *(f"{key} = {json.dumps(value)}" for key, value in event.items())]
    (scenario_directory / "scenario.toml").write_text("\n".join(lines) + "\n")
    hosts = {
        f"router-{site}": REGION_HOST
        if site in schedule["region"] and options.two_hosts
        else MAIN_HOST
        for site in range(network.site_count)
    }
    for index in range(network.slice_count):
        nodes = [f"controller-{index}", f"replayer-{index}"] + [
            f"controller-{index}-1"
        ] * options.standbys
        hosts |= dict.fromkeys(nodes, MAIN_HOST)
    ports = {node: options.first_port + index for index, node in enumerate(hosts)}
    rows = [f"{node},{host},{ports[node]},nodes/{node}" for node, host in hosts.items()]
    inventory_path = options.output_directory / "inventory.csv"
    inventory_path.write_text("\n".join(["node,host,port,data_directory", *rows]) + "\n")
    run_geltrun(
        options,
        "configure",
        scenario_directory,
        "--inventory",
        inventory_path,
        "--deployment",
        options.fixture_directory / "deployment",
        "--shares",
        options.shares,
        "--output",
        options.cluster_directory,
        "--start-delay",
        options.start_delay,
    )
    return {node: f"{host}:{ports[node]}" for node, host in hosts.items()}


def read_epoch(options) -> float:
    return json.loads((options.cluster_directory / "run.json").read_text())["settings"]["epoch_s"]
