import numpy as np
import pytest

from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.router.headend import fit_policies


def build_policies(demand_paths, weight, limit_gbps):
    return PolicyTable(
        np.arange(len(demand_paths), dtype=np.int32),
        np.array(limit_gbps, float),
        PathSet.from_lists(demand_paths),
        np.array(weight, np.uint32),
    )


def fit_and_admit(policies, budget_gbps, offered_gbps):
    """Return each path's admitted rate, after checking that the fitted limits fit the budget."""
    budget_gbps, offered_gbps = np.array(budget_gbps, float), np.array(offered_gbps, float)
    fitted = fit_policies(policies, budget_gbps, offered_gbps)
    worst_flow_gbps = fitted.compute_path_flow(np.full(len(offered_gbps), 1e30))
    assert np.all(fitted.paths.compute_arc_load(worst_flow_gbps, len(budget_gbps)) <= budget_gbps)
    return fitted.compute_path_flow(offered_gbps)


def test_policies_that_fit_are_returned_unchanged():
    policies = build_policies([[[0]], [[0, 1]]], [1, 1], [5, 5])
    assert fit_policies(policies, np.full(2, 10.0), np.array([5.0, 1.0])) is policies
    assert fit_policies(NO_POLICIES, np.ones(2), np.ones(2)) is NO_POLICIES


def test_saturated_policies_are_returned_unchanged():
    policies = build_policies([[[0]], [[0, 1]]], [1, 1], [5, 5])
    assert fit_policies(policies, np.full(2, 10.0), np.array([9.0, 6.0])) is policies


def test_policies_pool_their_unused_rate():
    policies = build_policies([[[0]], [[0, 1]]], [1, 1], [5, 5])
    assert fit_and_admit(policies, [10, 10], [8, 1]) == pytest.approx([8, 1])


def test_excess_spills_over_to_a_backup():
    policies = build_policies([[[0], [1, 2]]], [1, 0], [5])
    assert fit_and_admit(policies, [5, 4, 3], [20]) == pytest.approx([5, 3], rel=1e-3)


def test_burst_moves_another_policy_to_its_backup():
    policies = build_policies([[[0]], [[0, 1], [2]]], [1, 1, 0], [5, 5])
    flow_gbps = fit_and_admit(policies, [10, 10, 10], [9, 5])
    assert policies.paths.sum_by_demand(flow_gbps) == pytest.approx([9, 5], rel=0.1)


def test_unaffected_policy_keeps_its_backup_idle():
    policies = build_policies([[[0]], [[1], [2]]], [1, 1, 0], [5, 5])
    assert fit_and_admit(policies, [10, 10, 10], [9, 4])[2] == 0


@pytest.mark.parametrize(("limit_gbps", "live_gbps"), [(5, 10), (np.inf, 10), (np.inf, np.inf)])
def test_traffic_leaves_a_dead_arc(limit_gbps, live_gbps):
    policies = build_policies([[[0], [1, 2]], [[0, 2]]], [1, 0, 1], [limit_gbps] * 2)
    assert fit_and_admit(policies, [0, live_gbps, live_gbps], [4, 4]) == pytest.approx([0, 4, 0])


def test_idle_policy_keeps_a_limit():
    policies = build_policies([[[0]], [[0, 1]]], [1, 1], [5, 5])
    assert fit_policies(policies, np.full(2, 10.0), np.array([8.0, 0.0])).rate_limit_gbps[1] > 1


def test_idle_policy_keeps_its_split_on_a_full_arc():
    policies = build_policies([[[0]], [[0], [1]]], [1, 3, 1], [5, 4])
    fitted = fit_policies(policies, np.full(2, 10.0), np.array([20.0, 0.0]))
    assert fitted.rate_limit_gbps[0] == pytest.approx(10)
    assert fitted.compute_splits() == pytest.approx([1, 0.75, 0.25], abs=1e-4)


@pytest.mark.filterwarnings("error")
def test_random_policies_always_fit_random_budgets():
    rng = np.random.default_rng(1)
    for _ in range(300):
        demand_paths = [
            [list(rng.permutation(8)[: rng.integers(1, 5)]) for _ in range(rng.integers(4))]
            for _ in range(6)
        ]
        weight = rng.choice([0, 1, 7, 2**32 - 1], sum(map(len, demand_paths)))
        policies = build_policies(demand_paths, weight, rng.choice([0, 1e-6, 3, 1e9, np.inf], 6))
        budget_gbps = rng.choice([0, 1e-9, 1, 400], 8)
        offered_gbps = rng.choice([0, 1e-6, 2, 1e4], 6)
        assert np.all(fit_and_admit(policies, budget_gbps, offered_gbps) >= 0)


@pytest.mark.parametrize(("budget_gbps", "expected_gbps"), [(10.001, 10), (8.0002, 8.0001)])
def test_only_the_headroom_of_a_limit_is_rounded(budget_gbps, expected_gbps):
    policies = build_policies([[[0]]], [1], [5])
    fitted = fit_policies(policies, np.array([budget_gbps + 0.001]), np.array([8.0001]))
    assert expected_gbps <= fitted.rate_limit_gbps[0] < expected_gbps + 1e-5
