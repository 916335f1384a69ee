"""Plans for small random networks with dead links, self-loops, drains and extreme rates."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.link_state import LinkState
from geltrun.model.settings import Mode
from geltrun.model.traffic import Demands
from geltrun.router.headend import fit_policies
from geltrun.solver.throughput import maximize_throughput
from geltrun.te.offline.routing import round_flows, route_demands
from geltrun.te.path_finder import PathFinder
from geltrun.te.planner import Planner
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SITE_COUNT = 7
SEEDS = range(15)


def build_random_case(rng, capacities_gbps, rates_gbps):
    links = [
        (*rng.integers(SITE_COUNT, size=2), rng.choice(capacities_gbps), rng.choice([0, 1, 40]))
        for _ in range(14)
    ]
    source, target = np.int32(np.nonzero(~np.eye(SITE_COUNT, dtype=bool))).repeat(CLASS_COUNT, 1)
    traffic_class = np.int8(np.arange(len(source)) % CLASS_COUNT)
    demands = Demands(source, target, rng.choice(rates_gbps, len(source)), traffic_class)
    return build_config(build_topology(links, SITE_COUNT), build_estimate({})), demands


@pytest.mark.parametrize("has_classes", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_plans_and_refits_are_valid(seed, has_classes):
    rng = np.random.default_rng(seed)
    config, demands = build_random_case(rng, [0, 0.01, 10, 400], [0, 1e-6, 1, 30, 1e5])
    network = replace(config.network, max_segment_depth=rng.choice([1, 3, 8]))
    topology, planner = network.topology, Planner(replace(config, network=network), Mode.BUDGETED)
    demands = demands if has_classes else demands.merge_classes()
    for _ in range(4):
        demands = replace(demands, rate_gbps=rng.permutation(demands.rate_gbps))
        capacity_gbps = topology.compute_arc_capacity(rng.integers(14, size=2))
        share = rng.choice([0, 1e-6, 0.5, 1, 1], topology.arc_count)
        sites = rng.permutation(SITE_COUNT)[: rng.integers(SITE_COUNT)].tolist()
        drained = frozenset(rng.integers(SITE_COUNT, size=rng.integers(3)).tolist())
        result = planner.compute_routings(
            build_estimate(demands), capacity_gbps, share, sites, LinkState(drained_sites=drained)
        )
        for site, routing in result.routings.items():
            paths = routing.policies.paths
            assert capacity_gbps[paths.arc].all()
            assert drained.intersection(topology.arc_tail[paths.arc]) <= {site}
            assert site not in topology.arc_head[paths.arc]
            assert len(set(paths.hop_path * SITE_COUNT + topology.arc_head[paths.arc])) == len(
                paths.arc
            )
            budget_gbps = routing.allowance.to_dense(len(share)) * rng.permutation(capacity_gbps)
            offered_gbps = 2 * demands.to_dense(SITE_COUNT)[site]
            fitted = fit_policies(routing.policies, budget_gbps, offered_gbps, network)
            limit_gbps = fitted.compute_path_flow(offered_gbps + 1e30)
            assert np.all(paths.compute_arc_load(limit_gbps, len(share)) <= budget_gbps)


@pytest.mark.parametrize("seed", SEEDS)
def test_lower_classes_cost_interactive_traffic_nothing(seed):
    config, demands = build_random_case(np.random.default_rng(seed), [40, 100], [0.1, 1.0, 5.0])
    demands = replace(demands, rate_gbps=demands.rate_gbps * 20.0**demands.pair_class)
    topology = config.network.topology
    constraints = config.network.build_path_constraints()
    finder = PathFinder(config.network, demands, topology.compute_arc_capacity(), constraints)
    paths, flow_gbps = round_flows(finder, route_demands(finder, None))
    interactive = demands.select_pairs(demands.pair_class == 0).merge_classes()
    optimum = maximize_throughput(topology, finder.capacity_gbps, interactive)
    interactive_gbps = paths.sum_by_demand(flow_gbps)[::CLASS_COUNT].sum()
    assert interactive_gbps >= 0.9999 * optimum.throughput_gbps
