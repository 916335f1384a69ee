"""Time a controller's solve and a relay's bid while a region is down, half up and up.

python -m experiments.large_cluster prepare DIRECTORY --seed 9412
python -m experiments.returning_region.solve_times DIRECTORY
"""

import argparse
import time
from pathlib import Path

import numpy as np

from experiments.large_cluster.drill import OUTAGE_REGION, assign_regions
from geltrun.controller.service import load_kernels
from geltrun.model.link_state import LinkState
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ClassPriority
from geltrun.storage.deployment import read_deployment
from geltrun.te.planner import Planner
from geltrun.te.shares import worker
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidderConfig, BidJob, NetworkTraffic

DOWN_FRACTIONS = 0.0, 1.0, 0.5, 0.1, 0.0  # of the region's routers, in this order


def print_solve_times(directory: Path, slice_index: int) -> None:
    """Both solve for the forecast, in which a router that is down keeps its traffic."""
    deployment = read_deployment(directory / "deployment")
    network, topology = deployment.network, deployment.network.topology
    config = deployment.build_controller_config(slice_index)
    load_kernels(config, ClusterSettings())
    worker.load_kernels()
    planner, solver = Planner(config, Mode.BUDGETED), BidSolver(ClassPriority.NETWORK)
    bidder = BidderConfig(0, network, slice_index, deployment.share)
    estimate = config.planning_model.build_estimate()
    rate_gbps = estimate.demands.to_dense(topology.site_count, topology.router_count).swapaxes(0, 1)
    draws = np.random.default_rng(0).random(topology.router_count)
    for index, fraction in enumerate(DOWN_FRACTIONS):
        is_down = (assign_regions(topology) == OUTAGE_REGION) & (draws < fraction)
        is_failed = is_down[topology.link_source] | is_down[topology.link_target]
        link_state = LinkState(frozenset(np.flatnonzero(is_failed).tolist()))
        capacity_gbps = topology.compute_arc_capacity(link_state.down_links)
        routers = [each for each in network.find_slice_routers(slice_index) if not is_down[each]]
        start_s = time.process_time()
        planner.compute_routings(estimate, capacity_gbps, config.share, routers, link_state)
        solved_at_s, is_pooled = time.process_time(), np.ones(network.slice_count, bool)
        constraints = network.build_path_constraints(link_state)
        traffic = NetworkTraffic(rate_gbps, capacity_gbps, constraints, is_pooled)
        solver.run_job(BidJob(bidder, 10.0 * index, traffic, config.share, False))
        durations_s = solved_at_s - start_s, time.process_time() - solved_at_s
        print(f"{fraction:4.0%} down: solve {durations_s[0]:.1f} s, bid {durations_s[1]:.1f} s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--slice", type=int, default=7)
    arguments = parser.parse_args()
    print_solve_times(arguments.directory, arguments.slice)
