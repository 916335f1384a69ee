"""Policies that are rounded to a device's limits stay inside their budget, and lose little."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from geltrun.model.device import DeviceLimits
from geltrun.model.errors import InputError
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.router.rounding import round_policies
from tests.router.loopback_cluster import DEPLOYMENT

ARC_COUNT = 12


def build_table(path_arcs, weights, limits_gbps, *traffic_class):
    endpoint = np.arange(len(path_arcs), dtype=np.int32)
    paths, limit_gbps = PathSet.from_lists(path_arcs), np.array(limits_gbps, float)
    return PolicyTable(endpoint, limit_gbps, paths, np.uint32(weights), *traffic_class)


def compute_load(policies, arc_count=ARC_COUNT):
    flow_gbps = policies.paths.repeat_by_path(policies.rate_limit_gbps) * policies.compute_splits()
    return policies.paths.compute_arc_load(flow_gbps, arc_count)


def round_table(policies, budget_gbps, **limits):
    rates_gbps = np.array(budget_gbps, float), policies.rate_limit_gbps
    return round_policies(policies, DeviceLimits(**limits), policies.paths, rates_gbps)


def draw_table(generator):
    path_arcs = [
        [generator.permutation(ARC_COUNT)[:3].tolist() for _ in range(generator.integers(0, 9))]
        for _ in range(20)
    ]
    path_count = sum(map(len, path_arcs))
    weights = generator.integers(0, 2**32, path_count) >> generator.integers(0, 40, path_count)
    policies = build_table(path_arcs, weights, generator.lognormal(0, 2, 20) * (np.arange(20) > 1))
    budget_gbps = compute_load(policies) * generator.choice([1.0, 1.0, 1.5], ARC_COUNT)
    return policies, budget_gbps


@pytest.mark.parametrize("seed", range(100))
def test_any_table_that_changes_paths_satisfies_its_limits_and_its_budget(seed):
    generator = np.random.default_rng(seed)
    (policies, budget_gbps), max_count = draw_table(generator), 1 + seed % 2
    policies = replace(policies, traffic_class=generator.integers(0, 3, 20, np.int8))
    min_gbps, paths = generator.choice([0.0, 0.01, 1.0, 20.0]), policies.paths
    limits = DeviceLimits(None, max_count, [None, 4, 256][seed % 3], min_gbps)
    rates_gbps = budget_gbps, policies.rate_limit_gbps * generator.uniform(0, 2, 20)
    planned = replace(policies, weight=generator.permutation(policies.weight))
    rounded = round_policies(policies, limits, paths, rates_gbps, planned.compute_splits())
    assert (compute_load(rounded) <= budget_gbps).all()
    assert ((rounded.rate_limit_gbps == 0) | (rounded.rate_limit_gbps >= min_gbps)).all()
    assert paths.sum_by_demand(1.0 * (rounded.weight > 0)).max() <= max_count


@pytest.mark.parametrize("seed", range(200))
def test_any_rounded_table_satisfies_its_limits_and_its_budget(seed):
    generator = np.random.default_rng(seed)
    policies, budget_gbps = draw_table(generator)
    bucket_count, max_count = [None, 1, 4, 64, 256][seed % 5], [1, 2, 64][seed % 3]
    min_gbps = generator.choice([0.0, 0.01, 1.0, 20.0])

    rounded = round_table(
        policies,
        budget_gbps,
        bucket_count=bucket_count,
        max_paths_per_policy=max_count,
        min_rate_gbps=min_gbps,
    )

    paths, limit_gbps = rounded.paths, rounded.rate_limit_gbps
    assert (compute_load(rounded) <= budget_gbps).all()
    assert ((limit_gbps == 0) | (limit_gbps >= min_gbps)).all()
    assert paths.sum_by_demand(1.0 * (rounded.weight > 0)).max() <= max_count
    assert not rounded.weight[policies.weight == 0].any()
    has_weight = paths.sum_by_demand(1.0 * policies.weight) > 0
    if bucket_count:
        assert (paths.sum_by_demand(1.0 * rounded.weight) == bucket_count * has_weight).all()
    if not min_gbps:
        assert limit_gbps[has_weight & (policies.rate_limit_gbps > 0)].all()


@pytest.mark.parametrize("weights", [(40, 30, 20, 10), (900, 90, 9, 1), (1, 1, 1, 0), (5, 4, 3, 3)])
def test_no_other_weights_admit_more_on_full_paths(weights):
    policies = build_table([[[0], [1], [2], [3]]], weights, [100])
    budget_gbps = compute_load(policies, 4)
    best_gbps = max(
        min(8 * gbps / count for gbps, count in zip(budget_gbps, counts, strict=True) if count)
        for counts in product(range(9), repeat=4)
        if sum(counts) == 8
    )
    rounded = round_table(policies, budget_gbps, bucket_count=8)
    assert rounded.rate_limit_gbps[0] == pytest.approx(best_gbps, rel=1e-6)


def test_spare_budget_restores_the_limit():
    policies = build_table([[[0], [1]]], [2, 1], [90])
    rounded = round_table(policies, [100, 100], max_paths_per_policy=1)
    assert rounded.weight.tolist() == [2, 0]
    assert rounded.rate_limit_gbps[0] == pytest.approx(90, rel=1e-6)


def test_spare_budget_goes_to_the_higher_class_first():
    policies = build_table([[[0], [1]], [[0], [2]]], [3, 1, 3, 1], [40, 40], np.int8([2, 0]))
    rounded = round_table(policies, [70, 10, 10], bucket_count=1)
    assert rounded.rate_limit_gbps == pytest.approx([30, 40], rel=1e-6)


def test_headroom_yields_to_traffic_that_has_lost_a_path():
    policies = build_table([[[0]], [[0], [1]]], [1, 3, 1], [70, 40], np.int8([0, 1]))
    rates_gbps = np.array([100.0, 10.0]), np.array([50.0, 40.0])
    limits = DeviceLimits(max_paths_per_policy=1)
    rounded = round_policies(policies, limits, policies.paths, rates_gbps)
    assert rounded.rate_limit_gbps == pytest.approx([60, 40], rel=1e-6)


def test_a_lower_class_yields_to_traffic_that_has_lost_a_path():
    policies = build_table([[[0], [1]], [[0]]], [3, 1, 1], [40, 70], np.int8([0, 2]))
    rounded = round_table(policies, [100, 10], max_paths_per_policy=1)
    assert rounded.rate_limit_gbps == pytest.approx([40, 60], rel=1e-6)


def test_a_lower_class_takes_the_budget_that_a_higher_one_cannot_use():
    policies = build_table([[[0], [1]], [[1]]], [5, 1, 1], [120, 2], np.int8([1, 2]))
    rates_gbps = np.array([100.0, 22.0]), np.array([150.0, 80.0])
    limits = DeviceLimits(max_paths_per_policy=1)
    rounded = round_policies(policies, limits, policies.paths, rates_gbps)
    assert rounded.rate_limit_gbps == pytest.approx([100, 22], rel=1e-6)


def test_a_policy_takes_a_lighter_path_that_admits_more():
    policies = build_table([[[0], [1]]], [9, 1], [100])
    rounded = round_table(policies, [90, 200], max_paths_per_policy=1)
    assert rounded.compute_splits().tolist() == [0, 1]
    assert rounded.rate_limit_gbps[0] == pytest.approx(100, rel=1e-6)


def test_policies_keep_their_planned_paths_if_the_heaviest_admit_less():
    policies = build_table([[[0], [1]]] * 2, [5, 4, 1, 5], [9, 6])
    rates_gbps, limits = (
        (np.array([6.0, 9.0]), np.array([9.0, 6.0])),
        DeviceLimits(max_paths_per_policy=1),
    )
    rounded = round_policies(policies, limits, policies.paths, rates_gbps, np.array([0.0, 1, 1, 0]))
    assert rounded.rate_limit_gbps == pytest.approx([9, 6], rel=1e-6)


def test_a_lower_class_takes_the_path_that_a_higher_one_has_left():
    policies = build_table([[[0], [1]]] * 2, [6, 4, 1, 0], [100, 40], np.int8([1, 2]))
    rates_gbps = np.array([100.0, 40.0]), policies.rate_limit_gbps
    limits = DeviceLimits(max_paths_per_policy=1)
    rounded = round_policies(
        policies, limits, policies.paths, rates_gbps, policies.compute_splits()
    )
    assert rounded.rate_limit_gbps == pytest.approx([100, 40], rel=1e-6)


def test_a_policy_keeps_its_planned_path_if_a_wider_one_costs_a_lower_class_far_more():
    policies = build_table([[[0], [1]], [[1]]], [99, 1, 1], [100, 100], np.int8([1, 2]))
    rounded = round_table(policies, [99, 101], max_paths_per_policy=1)
    assert rounded.rate_limit_gbps == pytest.approx([99, 100], rel=1e-6)


def test_a_small_policy_gets_the_minimum_rate_from_a_large_one():
    policies = build_table([[[0]], [[0]]], [1, 1], [99.9, 0.1])
    rounded = round_table(policies, [100], min_rate_gbps=1.0)
    assert rounded.rate_limit_gbps == pytest.approx([99, 1], rel=1e-6)


def test_unlimited_policies_get_only_new_weights():
    policies = build_table([[[0], [1]]], [70, 30], [np.inf])
    rounded = round_policies(policies, DeviceLimits(bucket_count=4), policies.paths)
    assert (rounded.weight.tolist(), rounded.rate_limit_gbps.tolist()) == ([3, 1], [np.inf])


@pytest.mark.parametrize(
    "limits", [{"bucket_count": 0}, {"max_segment_depth": -1}, {"min_rate_gbps": float("nan")}]
)
def test_an_invalid_limit_is_named(limits):
    with pytest.raises(InputError, match=next(iter(limits))):
        DeviceLimits(**limits)


def test_a_deployment_with_longer_paths_than_the_device_takes_is_refused():
    config = DEPLOYMENT.build_router_config(0)
    DeviceLimits(max_segment_depth=8).check_config(config)
    with pytest.raises(InputError, match="provision with --max-segment-depth 7"):
        DeviceLimits(max_segment_depth=7).check_config(config)
