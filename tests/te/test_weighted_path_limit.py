"""A deployment's ``max_paths_per_policy``, in plans and safe plans."""

import numpy as np
import pytest

from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.paths import PathSet
from geltrun.model.settings import Mode
from geltrun.ops.formats.scenario import write_scenario
from geltrun.storage.deployment import read_deployment, read_manifest, read_network
from geltrun.te.path_limit import limit_weighted_paths
from geltrun.te.planner import Planner
from tests.commands import run_command


def count_weighted_paths(routings):
    return max(
        e.policies.paths.sum_by_demand(1.0 * (e.policies.weight > 0)).max() for e in routings
    )


def test_a_policy_leaves_its_heaviest_path_for_one_with_room():
    paths = PathSet.from_lists([[[0], [1], [2]]])
    flow_gbps = np.array([[4.0, 3.0, 1.0], [5.0, 0.0, 4.0]])
    limited_gbps = limit_weighted_paths(paths, flow_gbps, np.array([14.0, 9.0, 9.0]), 1)
    assert np.sort(limited_gbps) == pytest.approx(np.array([[0, 0, 8], [0, 0, 9]]), abs=1e-3)


def test_an_overloaded_path_serves_the_classes_in_order():
    paths = PathSet.from_lists([[[0], [1]]])
    flow_gbps = np.array([[7.0, 1.0], [8.0, 1.0]])
    limited_gbps = limit_weighted_paths(paths, flow_gbps, np.array([14.0, 0.0]), 1)
    assert limited_gbps == pytest.approx(np.array([[8, 0], [6, 0]]), abs=1e-3)


def test_two_policies_swap_their_paths_if_no_single_move_gains():
    paths = PathSet.from_lists([[[0], [1]]] * 2)
    limited_gbps = limit_weighted_paths(paths, np.array([[5.0, 4, 1, 5]]), np.array([6.0, 9]), 1)
    assert limited_gbps[0] == pytest.approx([0, 9, 6, 0], abs=1e-3)


@pytest.mark.parametrize("seed", range(30))
def test_any_limited_flows_satisfy_the_limit_and_the_budget(seed):
    generator, max_count = np.random.default_rng(seed), 1 + seed % 3
    counts = generator.integers(0, 7, 15)
    paths = PathSet.from_lists(
        [[generator.permutation(10)[:3].tolist() for _ in range(count)] for count in counts]
    )
    flow_gbps = generator.lognormal(0, 1, (1 + 2 * (seed % 2), paths.path_count))
    flow_gbps *= generator.random(flow_gbps.shape) < 0.8
    budget_gbps = paths.compute_arc_load(flow_gbps.sum(axis=0), 10)
    budget_gbps *= generator.choice([0.0, 0.5, 1.0, 1.0, 1.0, 1.5], 10)
    limited_gbps = limit_weighted_paths(paths, flow_gbps, budget_gbps, max_count)
    assert np.all(limited_gbps >= 0)
    assert np.all(paths.compute_arc_load(limited_gbps.sum(axis=0), 10) <= budget_gbps + 1e-9)
    for limited, planned in zip(limited_gbps, flow_gbps, strict=True):
        assert paths.sum_by_demand(1.0 * (limited > 0)).max() <= max_count
        assert np.all(paths.sum_by_demand(limited) <= paths.sum_by_demand(planned) + 1e-9)


@pytest.mark.parametrize("has_classes", [False, True])
def test_no_policy_has_more_weighted_paths_than_the_deployment_permits(tmp_path, has_classes):
    scenario = generate_scenario("small", seed=5, cycle_count=1)
    write_scenario(assign_classes(scenario) if has_classes else scenario, tmp_path / "scenario")
    command = "provision", tmp_path / "scenario", "--training-samples", 0, "--workers", 1
    assert run_command(*command, tmp_path / "first", "--max-paths-per-policy", 2) == 0
    deployment = read_deployment(tmp_path / "first")
    assert read_manifest(tmp_path / "first").format_version == 3
    assert count_weighted_paths(deployment.safe_routings) == 2
    config, topology = deployment.build_controller_config(0), deployment.network.topology
    for mode in Mode:
        result = Planner(config, mode).compute_routings(
            config.planning_model.build_estimate(),
            0.5 * topology.compute_arc_capacity(),
            config.share,
            deployment.network.find_slice_routers(0),
        )
        assert count_weighted_paths(result.routings.values()) == 2
    assert run_command(*command, tmp_path / "second", "--from", tmp_path / "first") == 0
    assert read_network(tmp_path / "second").max_paths_per_policy == 2
