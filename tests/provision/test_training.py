from dataclasses import replace

import numpy as np
import pytest

from geltrun.emulator.generator.presets import generate_scenario
from geltrun.emulator.generator.traffic import HEAVY_DRIFT
from geltrun.model.traffic import TrafficSeries
from geltrun.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.provision.stress import Stress
from geltrun.provision.training import train_shares
from geltrun.provision.workers import Workers
from geltrun.solver.throughput import maximize_throughput
from tests.topologies import build_topology


def train_two_slices(topology, pairs, rate_gbps, initial_share, stress):
    """Site 0 is slice 0, and all other sites are slice 1."""
    history = TrafficSeries(*np.array(pairs, np.int32).T, np.array([rate_gbps]), 0.0, 300.0)
    settings = ProvisionSettings(2, site_slice=(0,) + (1,) * (topology.site_count - 1))
    deployment = provision_deployment(topology, history, settings)
    share = np.repeat(np.array(initial_share)[:, None], topology.arc_count, axis=1)
    network, model = deployment.network, deployment.planning_model
    return train_shares(network, model, history, share, [stress] * 150, Workers())


def test_bottleneck_shares_converge_to_the_demands():
    topology = build_topology([(0, 2, 1000, 1), (1, 2, 1000, 1), (2, 3, 100, 1)])
    share = train_two_slices(topology, [(0, 3), (1, 3)], [70.0, 30.0], [0.1, 0.9], Stress.NONE)
    assert share[:, 4] == pytest.approx([0.7, 0.3], abs=0.04)


def test_failure_samples_give_a_slice_the_share_of_its_detour():
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 1), (2, 1, 100, 1)])
    share = train_two_slices(topology, [(0, 1), (2, 1)], [30.0, 30.0], [0.01, 0.99], Stress.FAILURE)
    assert share[:, 4].min() >= 0.3


def test_training_reduces_the_loss_under_heavy_drift():
    scenario = generate_scenario("demo", load=1.3, drift=HEAVY_DRIFT)
    topology = scenario.topology
    capacity_gbps = topology.compute_arc_capacity()

    def compute_throughput(share, is_selected):
        total_gbps = 0.0
        for row in (0, 5, 10):
            demands = scenario.traffic.get_demands(row)
            demands = replace(demands, rate_gbps=demands.rate_gbps * is_selected)
            solution = maximize_throughput(topology, share * capacity_gbps, demands)
            total_gbps += solution.throughput_gbps
        return total_gbps

    def compute_loss(settings):
        deployment = provision_deployment(topology, scenario.history, settings)
        pair_slice = deployment.network.site_slice[scenario.traffic.source]
        return compute_throughput(1.0, True) - sum(
            compute_throughput(share, pair_slice == index)
            for index, share in enumerate(deployment.share)
        )

    untrained_loss_gbps = compute_loss(ProvisionSettings(3, training_sample_count=0))
    assert compute_loss(ProvisionSettings(3)) < 0.9 * untrained_loss_gbps
