from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.evaluation.cycle_range import STARVED_FRACTION
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.generator.traffic import HEAVY_DRIFT
from geltrun.model.traffic import DemandEstimate, TrafficSeries
from geltrun.solver.throughput import maximize_throughput
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.provision.stress import FAILURES, REPLAY, STRESS_MIXES
from geltrun.te.provision.training import SlicePricer, train_shares
from geltrun.te.provision.workers import Workers
from geltrun.te.slice_routing import route_slice
from tests.topologies import build_topology


def train_two_slices(topology, pairs, rate_gbps, initial_share, stress):
    """Site 0 is slice 0, and all other sites are slice 1."""
    history = TrafficSeries(*np.array(pairs, np.int32).T, np.atleast_2d(rate_gbps), 0.0, 300.0)
    settings = ProvisionSettings(2, site_slice=(0,) + (1,) * (topology.site_count - 1))
    deployment = provision_deployment(topology, history, settings)
    share = np.repeat(np.array(initial_share)[:, None], topology.arc_count, axis=1)
    network, model = deployment.network, deployment.planning_model
    return train_shares(network, model, history, share, [stress] * 150, Workers())


def test_bottleneck_shares_converge_to_the_demands():
    topology = build_topology([(0, 2, 1000, 1), (1, 2, 1000, 1), (2, 3, 100, 1)])
    share = train_two_slices(topology, [(0, 3), (1, 3)], [70.0, 30.0], [0.1, 0.9], REPLAY)
    assert share[:, 4] == pytest.approx([0.7, 0.3], abs=0.04)


def test_failure_samples_give_a_slice_the_share_of_its_detour():
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
    share = train_two_slices(topology, [(0, 1), (2, 1)], [30.0, 30.0], [0.01, 0.99], FAILURES)
    assert share[:, 4].min() >= 0.3


def test_failure_sample_prices_a_detour_that_is_no_candidate_path():
    topology = build_topology([(0, 1, 1000, 1), (0, 2, 1000, 50), (2, 1, 10, 50)])
    history = TrafficSeries(np.int32([0]), np.int32([1]), np.array([[30.0]]), 0.0, 300.0)
    deployment = provision_deployment(topology, history, ProvisionSettings(1, paths_per_demand=1))
    pricer = SlicePricer(deployment.network, deployment.planning_model, 0)
    assert pricer.price_sample(np.array([30.0]), topology.compute_arc_capacity())[4] < 0.1
    assert pricer.price_sample(np.array([30.0]), topology.compute_arc_capacity([0]))[4] > 0.5


@pytest.mark.parametrize(("mix", "expected_slice_count"), [("all", 1), ("failures", 2)])
def test_training_for_failures_puts_several_slices_at_each_trunk(mix, expected_slice_count):
    """Sites 0 and 1 send to site 4 over the trunk of site 0, and 2 and 3 over that of site 2."""
    access_links = [(0, 1, 1000, 1), (2, 3, 1000, 1), (1, 2, 1, 100), (3, 0, 1, 100)]
    topology = build_topology([*access_links, (0, 4, 100, 1), (2, 4, 100, 1)])
    rate_gbps = np.array([[21.0, 20.0, 21.0, 20.0]])
    history = TrafficSeries(np.int32([0, 1, 2, 3]), np.int32([4] * 4), rate_gbps, 0.0, 300.0)
    settings = ProvisionSettings(2, stress_mix=STRESS_MIXES[mix])
    site_slice = provision_deployment(topology, history, settings).network.router_slice
    assert len(set(site_slice[:2])) == len(set(site_slice[2:4])) == expected_slice_count


def compute_loss_to_shares(scenario, settings):
    """Return the optimum for the first cycle, less the slices' optima inside their budgets."""
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    deployment = provision_deployment(topology, scenario.history, settings)
    capacity_gbps = topology.compute_arc_capacity()
    loss_gbps = maximize_throughput(topology, capacity_gbps, demands).throughput_gbps
    for index, share in enumerate(deployment.share):
        is_own = deployment.network.router_slice[demands.source] == index
        own_demands = replace(demands, rate_gbps=demands.rate_gbps * is_own)
        loss_gbps -= maximize_throughput(
            topology, share * capacity_gbps, own_demands
        ).throughput_gbps
    return loss_gbps


def test_training_reduces_the_mean_loss_under_heavy_drift():
    scenarios = [
        generate_scenario("small", seed, 1, 1.3, drift=HEAVY_DRIFT) for seed in range(1, 7)
    ]
    untrained_gbps, trained_gbps = (
        sum(compute_loss_to_shares(scenario, settings) for scenario in scenarios)
        for settings in (ProvisionSettings(3, training_sample_count=0), ProvisionSettings(3))
    )
    assert trained_gbps < 0.9 * untrained_gbps


def test_rare_burst_of_the_history_fits_the_trained_share():
    topology = build_topology([(0, 2, 1000, 1), (1, 2, 1000, 1), (2, 3, 100, 1)])
    rows = [[5.0, 20.0]] * 499 + [[70.0, 20.0]]
    share = train_two_slices(topology, [(0, 3), (1, 3)], rows, [0.2, 0.8], REPLAY)
    assert np.all(share[:, 4] >= [0.7, 0.2])


def test_slice_without_history_gets_part_of_a_nearly_idle_arc():
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    history = TrafficSeries(*np.array([[0], [2]], np.int32), np.array([[5.0]]), 0.0, 300.0)
    assert provision_deployment(topology, history, ProvisionSettings(2)).share.min() >= 0.35


def test_pair_does_not_starve_on_a_detour_that_no_sample_trained():
    topology = build_topology([(0, 1, 1000, 1), (0, 2, 100, 50), (2, 1, 100, 1)])
    history = TrafficSeries(np.int32([0, 2]), np.int32([1, 1]), np.array([[100.0, 50.0]]), 0, 300)
    settings = ProvisionSettings(2, site_slice=(0, 1, 1), training_sample_count=0)
    deployment = provision_deployment(topology, history, settings)
    result = route_slice(
        deployment.network,
        DemandEstimate(0, history.get_demands(0), np.full(2, 0.1)),
        deployment.planning_model,
        topology.compute_arc_capacity([0]),
        deployment.share[0],
        routers=[0],
    )
    assert result.routings[0].policies.rate_limit_gbps[0] > STARVED_FRACTION * 100.0
