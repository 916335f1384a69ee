import numpy as np
import pytest

from geltrun.controller.estimator import Estimator
from geltrun.model.deployment import ControllerConfig, Network, PlanningModel
from geltrun.model.paths import PathSet
from geltrun.model.traffic import CounterReads, Demands, DemandView
from tests.topologies import build_topology

GBPS_CYCLE = 300 * 10**9 // 8  # the bytes of 1 Gbps in one cycle
FORECAST_GBPS = 7.0


def build_demands(rate_gbps):
    return Demands(np.array([0], np.int32), np.array([2], np.int32), np.array([rate_gbps]))


def build_estimator():
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    model = PlanningModel(
        build_demands(FORECAST_GBPS), np.ones(1), PathSet.from_lists([[[0, 2]]]), np.ones(4, bool)
    )
    network = Network(topology, 1, np.zeros(3, np.int32), 8, 100)
    return Estimator(ControllerConfig("test", network, 0, np.ones(4), model, {}), 300.0)


def build_reads(cycle, count, target=2, time_s=None):
    """``count`` is in units of GBPS_CYCLE, modulo 2**64 bytes."""
    return CounterReads(
        cycle,
        np.array([0], np.int32),
        np.array([target], np.int32),
        np.array([int(count * GBPS_CYCLE) % 2**64], np.uint64),
        np.array([cycle * 300.0 if time_s is None else time_s]),
    )


def estimate_series(counts):
    """Return the rate and the deviation after each cycle. A count of None is a lost read."""
    estimator, estimates = build_estimator(), []
    for cycle, count in enumerate(counts):
        if count is not None:
            estimator.update(build_reads(cycle, count))
        estimate = estimator.compute_estimate(cycle)
        estimates.append((estimate.demands.rate_gbps[0], estimate.log_deviation[0]))
    return np.transpose(estimates)


@pytest.mark.parametrize(
    "counts",
    [
        pytest.param([-25, -15, -5, 5, 15], id="wrap"),
        pytest.param([500, 510, 0, 10, 20], id="reset"),
        pytest.param([500, 510, 4, 14, 24], id="reset between reads"),
        pytest.param([0, 10, 0, 10, 20], id="two resets"),
        pytest.param([-110, -100, None, 10, 20], id="unobserved reset near the wrap"),
        pytest.param([10, 20, 0, 40, 50], id="stray zero"),
        pytest.param([10, 20, 4e8, 40, 50], id="corrupt value"),
        pytest.param([10, 20, 330, 40, 50], id="flipped bit beyond the capacity"),
        pytest.param([10, 20, 330, 340, 350], id="counter jump beyond the capacity"),
        pytest.param([-90, -80, -85, -60, -50], id="outdated value near the wrap"),
        pytest.param([10, 20, 20, 40, 50], id="repeated value"),
        pytest.param([10, 20, *[None] * 50, 530, 540], id="router missing for a long gap"),
    ],
)
def test_a_counter_fault_does_not_disturb_a_steady_estimate(counts):
    rate_gbps, _ = estimate_series(counts)
    assert rate_gbps[1:] == pytest.approx(10)


@pytest.mark.parametrize(
    ("counts", "expected_gbps"),
    [
        pytest.param([-25, -15, -5, 25], 30, id="step across a wrap"),
        pytest.param([500, 510, 0, 30], 30, id="step after a reset"),
        pytest.param([10, 20, 20, 20], 0, id="idle"),
        pytest.param([10, 10, 10, 40], 30, id="active again"),
        pytest.param([-1, -1, -1, 29], 30, id="active again across a wrap"),
        pytest.param([0, 4e8, 4e8 + 10], 10, id="stray zero first"),
        pytest.param([10, 20, 900, 40, 50], 10, id="plausible corrupt value"),
        pytest.param([10, 20, 30, 90, 50], 10, id="high value within the capacity"),
        pytest.param([10, 20, 30, 47, 50], 10, id="high value below the next"),
        pytest.param([10, 20, 30, 33, 50], 10, id="low value"),
        pytest.param([10, 20, 30, 47, 50, 53], 3, id="rise, and then an equal fall"),
        pytest.param([10, 20, 30, 120], 90, id="surge within the capacity, at once"),
        pytest.param([10, 20, 30, 50, 50, 50], 0, id="burst before a pause"),
        pytest.param([10, 20, 30, 330, 630], 100, id="surge beyond the capacity"),
        pytest.param([0, 500, 1000], 100, id="more than the site's capacity"),
        pytest.param([None, 10], FORECAST_GBPS, id="no measurement"),
    ],
)
def test_the_estimate_is_right_within_two_reads(counts, expected_gbps):
    rate_gbps, _ = estimate_series(counts)
    assert rate_gbps[-1] == pytest.approx(expected_gbps)
    assert rate_gbps.max() <= 100


def test_duplicate_late_and_invalid_reads_are_ignored():
    estimator = build_estimator()
    for reads in [
        build_reads(2, 20),
        build_reads(2, 20),
        build_reads(1, 10),
        build_reads(3, 25, time_s=1e12),
        build_reads(3, 25, time_s=np.nan),
        build_reads(3, 25, target=3),
        build_reads(3, 35, time_s=3.5 * 300),
    ]:
        estimator.update(reads)
    assert estimator.compute_estimate(3).demands.rate_gbps == pytest.approx([10])


def test_a_new_pair_is_added_and_a_pair_that_its_router_omits_becomes_idle():
    estimator = build_estimator()
    for cycle in range(8):
        estimator.update(build_reads(cycle, 3 * cycle, target=1))
    demands = estimator.compute_estimate(7).demands
    assert list(demands.target) == [1, 2]
    assert demands.rate_gbps == pytest.approx([3, 0])


def test_noise_is_averaged_and_the_deviation_follows_volatility_and_age():
    noise = np.random.default_rng(1).normal(size=200)
    steady_gbps, steady_deviation = estimate_series([*np.cumsum(np.exp(0.042 * noise)), None])
    _, volatile_deviation = estimate_series(np.cumsum(np.exp(0.3 * noise)))
    assert np.std(np.log(steady_gbps[20:])) < 0.035
    assert steady_deviation[-2] < steady_deviation[-1] < 0.08 < 0.2 < volatile_deviation[-1]


def test_the_newest_view_bypasses_the_filter():
    estimator = build_estimator()
    estimator.update(DemandView(4, build_demands(250.0)))
    estimator.update(DemandView(3, build_demands(1.0)))
    assert list(estimator.compute_estimate(4).demands.rate_gbps) == [250.0]


def test_only_the_first_pause_of_a_pair_needs_a_second_read():
    rate_gbps, _ = estimate_series([10, 20, 20, 20, 30, 40, 40])
    assert rate_gbps[1:] == pytest.approx([10, 10, 0, 10, 10, 0])


def test_constant_rates_are_averaged_and_a_change_of_the_whole_source_is_followed():
    pair_count, rng = 100, np.random.default_rng(1)
    topology = build_topology([(0, site + 1, 100, 1) for site in range(pair_count)])
    network = Network(topology, 1, np.zeros(pair_count + 1, np.int32), 8, 100)
    model = PlanningModel(build_demands(1.0), np.ones(1), PathSet.from_lists([]), np.ones(0, bool))
    estimator = Estimator(ControllerConfig("test", network, 0, np.ones(0), model, {}), 300.0)
    pairs = np.zeros(pair_count, np.int32), np.arange(1, pair_count + 1, dtype=np.int32)
    rate_gbps = np.repeat([1.0, 1.12], [30, 2])
    counts = np.cumsum(rate_gbps[:, None] * rng.lognormal(0, 0.042, (32, pair_count)), axis=0)
    errors = []
    for cycle, count in enumerate(counts):
        byte_count, time_s = (
            (count * GBPS_CYCLE).astype(np.uint64),
            np.full(pair_count, cycle * 300.0),
        )
        estimator.update(CounterReads(cycle, *pairs, byte_count, time_s))
        errors.append(estimator.compute_estimate(cycle).demands.rate_gbps / rate_gbps[cycle] - 1)
    assert np.abs(errors[29]).mean() < 0.015
    assert abs(errors[31].mean()) < 0.03


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a corrupt value within the source's capacity is taken for a surge until the next read",
)
def test_a_corrupt_value_within_the_capacity_changes_no_estimate():
    rate_gbps, _ = estimate_series([10, 20, 30, 90, 50])
    assert rate_gbps[1:] == pytest.approx(10)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a rise and an equal fall give the same counts as one corrupt value",
)
def test_a_fall_after_an_equal_rise_is_followed_at_once():
    rate_gbps, _ = estimate_series([10, 20, 30, 47, 50])
    assert rate_gbps[-1] == pytest.approx(3)
