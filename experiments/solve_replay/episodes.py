"""Write the jobs of a modelled series of faults, in the format of ``fault_costs --record-jobs``.

    python -m experiments.solve_replay.episodes FIXTURE_DIRECTORY JOB_DIRECTORY [--shift]

FIXTURE_DIRECTORY has the scenario ``generated`` and its ``deployment``. After each event, a
controller solves once with the old shares and once with the new ones.
"""

import argparse
import pickle
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from benchmarks.fault_events import find_boundary_links
from experiments.large_cluster import drill
from geltrun.controller.planning_job import PlanningInputs
from geltrun.model.ingress import find_routers_in_service, split_demands
from geltrun.model.link_state import LinkState
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate
from geltrun.ops.formats.scenario import read_scenario
from geltrun.storage.deployment import read_deployment
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.jobs import BidJob, NetworkTraffic, select_class_rows

LOG_NOISE = 0.02
EVENT_INTERVAL_S = 100.0


def list_events(topology: Topology, rng: np.random.Generator) -> Iterator[tuple[str, list, list]]:
    """Yield each event's name, and the routers and links that are then down."""
    region = drill.assign_regions(topology)
    routers = rng.permutation(np.flatnonzero(region == drill.OUTAGE_REGION)).tolist()
    boundary = find_boundary_links(topology, np.flatnonzero(region == drill.PARTITIONED_REGION))
    yield "cold", [], []
    yield from [("steady", [], [])] * 3
    yield "router", [int(rng.integers(topology.router_count))], []
    yield "router-back", [], []
    yield "outage", routers, []
    yield "in-outage", routers, []
    yield "half-back", routers[: len(routers) // 2], []
    yield "mostly-back", routers[: len(routers) // 10], []
    yield "back", [], []
    yield "settled", [], []
    yield "partition", [], list(boundary)
    yield "heal", [], []


def write_jobs(fixture_directory: Path, job_directory: Path, has_shift: bool, seed: int) -> None:
    deployment = read_deployment(fixture_directory / "deployment")
    network, topology = deployment.network, deployment.network.topology
    scenario, rng = read_scenario(fixture_directory / "generated"), np.random.default_rng(seed)
    if has_shift:
        scenario = drill.build_scenario(scenario, network, [])
    site_demands = scenario.traffic.get_demands(-1)
    allocator, share = ShareAllocator(network, deployment.share), deployment.share
    job_directory.mkdir(parents=True)

    def append_job(name: str, label: str, job: object) -> None:
        with (job_directory / name).open("ab") as file:
            pickle.dump((label, job), file, pickle.HIGHEST_PROTOCOL)

    for index, (name, down_routers, links) in enumerate(list_events(topology, rng)):
        links = links + [link for each in down_routers for link in topology.find_router_links(each)]
        link_state = LinkState(frozenset(links))
        is_in_service = find_routers_in_service(topology, link_state.down_links)
        demands = split_demands(site_demands, topology, is_in_service)
        capacity_gbps = topology.compute_arc_capacity(link_state.down_links)
        noise = np.exp(LOG_NOISE * rng.standard_normal((2, len(demands.source))))
        read, estimated = (demands.build_demands(demands.rate_gbps * row) for row in noise)
        rate_gbps = read.to_dense(topology.site_count, topology.router_count)
        rate_gbps = rate_gbps.reshape(topology.router_count, -1, topology.site_count).swapaxes(0, 1)
        traffic = NetworkTraffic(
            select_class_rows(rate_gbps, network),
            capacity_gbps,
            network.build_path_constraints(link_state),
            np.ones(network.slice_count, bool),
        )
        bid = allocator.solve_network(traffic).bid
        old_share, share = share, divide_arcs(bid[:-1], bid[-1], deployment.share)
        for slice_index, provisioned in enumerate(deployment.share):
            job = BidJob(None, EVENT_INTERVAL_S * index, traffic, old_share[slice_index], False)
            append_job(f"bid-{slice_index}", name, job)
            own = estimated.select_pairs(network.router_slice[estimated.source] == slice_index)
            routers = set(network.find_slice_routers(slice_index)).difference(down_routers)
            for suffix, granted in ("", old_share), ("+shares", share):
                if routers and not (suffix and name == "steady"):
                    ratio = granted[slice_index] / np.where(provisioned > 0, provisioned, 1.0)
                    fields = {
                        "inputs": PlanningInputs(index, link_state),
                        "trigger": "link_state",
                        "triggered_at_s": 0.0,
                        "estimate": DemandEstimate(index, own, np.full(len(own.source), 0.05)),
                        "capacity_gbps": capacity_gbps * ratio,
                        "available_share": provisioned,
                        "sites": sorted(routers),
                    }
                    append_job(f"plan-{slice_index}", name + suffix, fields)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fixture_directory", type=Path)
    parser.add_argument("job_directory", type=Path)
    parser.add_argument("--shift", action="store_true", help="move traffic as in the drill")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    write_jobs(options.fixture_directory, options.job_directory, options.shift, options.seed)
