"""Plans and safe plans survive the failure of a bundle or a shared-risk group without a replan."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.path_constraints import NO_CONSTRAINTS
from geltrun.model.settings import Mode
from geltrun.model.traffic import TrafficSeries
from geltrun.router.headend import fit_policies
from geltrun.solver.backup_paths import find_backup_paths
from geltrun.solver.paths import compute_distances, find_shortest_paths
from geltrun.te.planner import Planner
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.provision.stress import FAILURES, draw_samples
from tests.solver.test_anycast import build_router_topology
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

# Ten paths of two hops lead from site 0 to site 1, and one link goes on to site 2. All but the
# longest start in one conduit.
FAN_LINKS = [link for site in range(3, 13) for link in [(0, site, 100, site), (site, 1, 100, 1)]]
CONDUIT = tuple(range(0, 18, 2))
FAN = replace(build_topology([*FAN_LINKS, (1, 2, 100, 1)]), risk_groups={"conduit": CONDUIT})
HISTORY = TrafficSeries(np.int32([0]), np.int32([2]), np.array([[20.0]]), 0, 300)


def plan_routing():
    estimate = build_estimate(HISTORY.get_demands(0))
    config, sites = build_config(FAN, estimate), range(FAN.site_count)
    planner = Planner(config, Mode.BUDGETED)
    result = planner.compute_routings(estimate, FAN.compute_arc_capacity(), config.share, sites)
    return result.routings[0]


def provision_safe_routing():
    return provision_deployment(FAN, HISTORY, ProvisionSettings(1)).safe_routings[0]


@pytest.mark.parametrize("build_routing", [plan_routing, provision_safe_routing])
def test_headend_repairs_the_failure_of_a_group(build_routing):
    routing, offered_gbps = build_routing(), 20 * np.eye(FAN.site_count)[2]
    budget_gbps = routing.allowance.to_dense(FAN.arc_count) * FAN.compute_arc_capacity(CONDUIT)
    repaired = fit_policies(routing.policies, budget_gbps, offered_gbps)
    assert repaired.compute_path_flow(offered_gbps).sum() == pytest.approx(20)


@pytest.mark.parametrize("is_safe_plan", [False, True])
@pytest.mark.parametrize("target_router", [3, 4], ids=["egress", "transit"])
def test_headend_repairs_the_failure_of_a_router_on_all_short_paths(target_router, is_safe_plan):
    """Router 3 has a sibling, 2, and is the hub of 16 short routes to itself and to router 4."""
    links = [(0, 1, 100, 50), (1, 2, 100, 50), (2, 3, 400, 0.1), (2, 4, 100, 50)]
    links += [(end, relay, 400, 1) for relay in range(5, 21) for end in (0, 3)]
    links += [(end, relay, 400, 1) for relay in range(21, 37) for end in (3, 4)]
    topology = build_router_topology(links, [0, 1, 2, *range(2, 36)])
    target = topology.router_site[[target_router]].astype(np.int32)
    history = TrafficSeries(np.int32([0]), target, np.array([[5.0]]), 0, 300)
    deployment = provision_deployment(topology, history, ProvisionSettings(1))
    routing, config = deployment.safe_routings[0], deployment.build_controller_config(0)
    if not is_safe_plan:
        inputs = (
            build_estimate(history.get_demands(0)),
            topology.compute_arc_capacity(),
            config.share,
        )
        routing = Planner(config, Mode.BUDGETED).compute_routings(*inputs, range(37)).routings[0]
    capacity_gbps = topology.compute_arc_capacity(topology.find_router_links(3))
    offered_gbps = 5.0 * (np.arange(topology.site_count) == target)
    budget_gbps = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
    repaired = fit_policies(routing.policies, budget_gbps, offered_gbps)
    assert repaired.compute_path_flow(offered_gbps).sum() == pytest.approx(5)


def test_training_samples_fail_whole_groups():
    arcs = FAN.link_arcs[list(CONDUIT)]
    samples = draw_samples(FAN, HISTORY, [FAILURES] * 60)
    assert 10 < sum(not sample.capacity_gbps[arcs].any() for sample in samples) < 30


@pytest.mark.parametrize("seed", range(10))
def test_backup_is_disjoint_whenever_a_disjoint_path_exists(seed):
    rng, site_count = np.random.default_rng(seed), 12
    links = [(*rng.choice(site_count, 2, replace=False), 10, rng.uniform(1, 3)) for _ in range(24)]
    groups = {str(index): tuple(rng.choice(24, 3, replace=False)) for index in range(4)}
    topology = replace(build_topology(links, site_count), risk_groups=groups)
    source, target = np.nonzero(~np.eye(site_count, dtype=bool))
    primaries = find_shortest_paths(topology, topology.arc_latency_ms, source, target)
    count = np.ones(len(source), np.int32)
    backups = find_backup_paths(topology, topology.arc_latency_ms, primaries, count, NO_CONSTRAINTS)
    backups = backups.select_paths(np.diff(backups.path_demand, prepend=-1) > 0)  # no bypass
    for demand in primaries.path_demand[:, None]:
        primary, backup = (paths.select_demands(demand).arc for paths in (primaries, backups))
        sites = [*source[demand], *topology.arc_head[backup]]
        assert sites == [*topology.arc_tail[backup], *target[demand]]
        assert len(set(sites)) == len(sites)
        members = [topology.link_bundle[list(each)] for each in groups.values()]
        shared = [each for each in members if np.isin(each, primary // 2).any()]
        is_risky = np.isin(np.arange(topology.arc_count) // 2, np.hstack([primary // 2, *shared]))
        weight = np.where(is_risky, np.inf, 1.0)
        (distance,) = compute_distances(topology, weight, source[demand], target[demand])
        assert is_risky[backup].any() == np.isinf(distance)


def test_every_replan_on_steady_inputs_has_a_backup_outside_the_group():
    estimate, offered_gbps = build_estimate(HISTORY.get_demands(0)), 20 * np.eye(FAN.site_count)[2]
    config = build_config(FAN, estimate)
    planner = Planner(config, Mode.BUDGETED)
    for _ in range(10):
        result = planner.compute_routings(estimate, FAN.compute_arc_capacity(), config.share, [0])
        routing = result.routings[0]
        budget_gbps = routing.allowance.to_dense(FAN.arc_count) * FAN.compute_arc_capacity(CONDUIT)
        repaired = fit_policies(routing.policies, budget_gbps, offered_gbps)
        assert repaired.compute_path_flow(offered_gbps).sum() == pytest.approx(20)
