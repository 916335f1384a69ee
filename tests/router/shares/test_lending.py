"""On small networks, a lender keeps what static shares would carry, and idle capacity is lent."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from benchmarks.designs import Design
from benchmarks.share_guarantee import FAULTY_SLICE, list_cases, simulate_case
from benchmarks.workloads import build_workload
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.classes import TrafficClass
from geltrun.model.intent import IntentKind
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ClassPriority, ShareMode
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.intent_writes import build_write
from tests.topologies import build_topology

pytestmark = pytest.mark.usefixtures("silence_logging")

ROW_S = 10.0
FINE_STEP_S = 0.1  # resolves the duration of a transfer
# Sites 0 and 1 are in different slices, and both send to site 3 across the link of 100 Gbps.
BOTTLENECK_LINKS = [(0, 2, 400, 5), (1, 2, 400, 5), (2, 3, 100, 10)]
FIRST_PAIR, SECOND_PAIR = (0, 3), (1, 3)


def build_series(rates):
    """``rates`` maps (source, target[, class]) to its Gbps by row. The last rate continues."""
    keys, row_count = sorted(rates), max(map(len, rates.values()))
    columns = [np.pad(rates[key], (0, row_count - len(rates[key])), "edge") for key in keys]
    source, target, *classes = np.array(keys, np.int32).T.copy()
    rate_gbps = np.column_stack(columns).astype(float)
    return TrafficSeries(source, target, rate_gbps, 0.0, ROW_S, *map(np.int8, classes))


def start_cluster(
    rates,
    links=BOTTLENECK_LINKS,
    site_slice=(0, 1, 1, 1),
    history=None,
    cycle_s=300.0,
    seed=1,
    max_segment_depth=None,
    class_priority=ClassPriority.NETWORK,
):
    """A pair that ``history`` omits has a history of 40 Gbps."""
    topology, slice_count = build_topology(links), max(site_slice) + 1
    history = build_series({key: [(history or {}).get(key, 40)] * 4 for key in rates})
    settings = ProvisionSettings(slice_count, site_slice=site_slice, training_sample_count=0)
    settings = replace(settings, max_segment_depth=max_segment_depth, worker_count=1)
    scenario = Scenario(topology, build_series(rates), history, slice_count, seed=seed)
    cluster = SimulatedCluster(
        replace(scenario, rows_per_cycle=round(cycle_s / ROW_S)),
        provision_deployment(topology, history, settings),
        ClusterSettings(
            cycle_s=cycle_s,
            interval_s=cycle_s,
            share_mode=ShareMode.DYNAMIC,
            class_priority=class_priority,
        ),
        range(slice_count),
        lambda writer: lambda event: None,
        Environment(),
        has_share_agents=True,
    )
    cluster.start_nodes()
    return cluster


def start_swaps(row_count):
    high_gbps, low_gbps = [76] * row_count, [4] * row_count
    rates = {FIRST_PAIR: (high_gbps + low_gbps) * 20, SECOND_PAIR: (low_gbps + high_gbps) * 20}
    return start_cluster(rates)


def measure_admitted_gbps(cluster, pairs, start_s, end_s, step_s=2):
    """Return the mean of what the (source, target) ``pairs`` admit together."""
    times_s, total_gbps = np.arange(start_s, end_s, step_s).tolist(), 0.0
    for time_s in times_s:
        cluster.scheduler.run_until(time_s)
        for source, target in pairs:
            offered_gbps = cluster.scenario.get_offered_rates(source, 0, time_s)
            offered_gbps = offered_gbps * (np.arange(offered_gbps.shape[-1]) == target)
            policies = cluster.routers[source].core.policies
            total_gbps += policies.compute_path_flow(offered_gbps).sum()
    return total_gbps / len(times_s)


def measure_bottleneck_gbps(cluster, start_s=100, end_s=200, step_s=2):
    return measure_admitted_gbps(cluster, [FIRST_PAIR, SECOND_PAIR], start_s, end_s, step_s)


def mark_conflict(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


LENT_BURST = mark_conflict("a burst whose capacity is lent loses its first 2 s")


@pytest.fixture
def exact_readings(monkeypatch):
    monkeypatch.setattr("geltrun.lab.emulator.readings.LOG_ERROR_DEVIATION", 0.0)


def test_a_slice_lends_nothing_for_a_detour_above_the_segment_depth():
    links = [(0, 4, 400, 5), (4, 1, 400, 5), (1, 3, 100, 5), (1, 2, 200, 5), (2, 3, 200, 5)]
    rates, history = {FIRST_PAIR: [60], SECOND_PAIR: [220]}, {FIRST_PAIR: 60, SECOND_PAIR: 30}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0), history, max_segment_depth=3)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 60, 120) > 59
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 120, 180) > 210


@pytest.mark.usefixtures("exact_readings")
@pytest.mark.parametrize(("earlier_gbps", "later_gbps"), [(32, 44), (6, 9)])
def test_a_loan_returns_whatever_the_lender_sends_on_other_links(earlier_gbps, later_gbps):
    rates = {FIRST_PAIR: [150], SECOND_PAIR: [earlier_gbps] * 10 + [later_gbps], (1, 4): [3000]}
    links = [*BOTTLENECK_LINKS, (1, 4, 8000, 5)]
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 1), {(1, 4): 3000})
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 90, 100) > 95 - earlier_gbps
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 125, 150) > 0.99 * later_gbps


def test_the_link_of_a_drained_site_is_lent_for_its_own_traffic():
    cluster = start_cluster({FIRST_PAIR: [10] * 6 + [85], SECOND_PAIR: [85] * 6 + [10]})
    cluster.scheduler.run_until(50)
    router, write = cluster.routers[3], build_write(IntentKind.SITE_DRAIN, 3)
    router.run_step(lambda now_s: router.core.receive_intent(write, now_s))
    assert measure_bottleneck_gbps(cluster, 120, 160) > 0.99 * 95
    assert cluster.routers[0].core.synchronizer.database.link_state.drained_sites == {3}


def test_a_drained_site_borrows_again_after_its_router_restarts():
    cluster = start_cluster({(1, 3): [5], (2, 3): [85]}, site_slice=(0, 0, 1, 1))
    cluster.scheduler.run_until(50)
    router, write = cluster.routers[3], build_write(IntentKind.SITE_DRAIN, 2)
    router.run_step(lambda now_s: router.core.receive_intent(write, now_s))
    cluster.scheduler.run_until(60)
    cluster.stop_router(2)
    cluster.start_router(2)
    assert measure_admitted_gbps(cluster, [(2, 3)], 70, 120) > 0.99 * 85


def test_noisy_readings_of_a_lender_do_not_end_its_loans():
    links = [(1, 0, 100, 59), (0, 3, 100, 17), (0, 4, 100, 36), (2, 1, 300, 25)]
    links += [(1, 3, 300, 9), (2, 3, 100, 54), (4, 3, 100, 18)]
    rates, history = {(2, 4): [180], (1, 0): [25]}, {(2, 4): 25, (1, 0): 290}
    cluster = start_cluster(rates, links, (2, 0, 1, 2, 2), history, seed=5)
    assert measure_admitted_gbps(cluster, rates, 30, 300) > 0.95 * 205


@pytest.mark.parametrize(
    ("first_gbps", "second_gbps"),
    [
        pytest.param([90], [2, 2, 9, 9, 2], id="a small burst of the lender"),
        pytest.param([90], [2, 2, 45, 45, 2], id="a large burst of the lender"),
        pytest.param([90], [2, 2, 9] * 10, id="repeated small bursts of the lender"),
        pytest.param([90, 90, 5, 5, 90], [2], id="a dip of the borrower"),
        pytest.param([90, 90, 90, 250] * 7, [2], id="repeated bursts of the borrower"),
    ],
)
def test_short_changes_of_traffic_do_not_end_a_loan(first_gbps, second_gbps):
    cluster = start_cluster({FIRST_PAIR: first_gbps, SECOND_PAIR: second_gbps})
    assert measure_bottleneck_gbps(cluster) > 0.95 * 92


@pytest.mark.parametrize("site_slice", [(0, 1, 1, 1), (0, 1, 0, 1)], ids=["member", "relay"])
def test_a_lost_reading_after_a_restart_does_not_count_as_no_traffic(site_slice):
    def read_site(site, index):
        reading_gbps = read_intact(site, index)
        is_lost = site == 1 and index in (4, 5)
        return np.where(is_lost & (reading_gbps != 0), np.nan, reading_gbps)

    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [30]}, site_slice=site_slice)
    readings = cluster.share_network.readings
    read_intact, readings.read_site = readings.read_site, read_site
    cluster.scheduler.run_until(42)
    cluster.stop_router(1)
    cluster.start_router(1)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 46, 70) > 29
    assert measure_bottleneck_gbps(cluster) > 95


@pytest.mark.parametrize(
    ("rates", "priority"),
    [
        (
            {
                (*FIRST_PAIR, TrafficClass.INTERACTIVE): [110],
                (*SECOND_PAIR, TrafficClass.BULK): [2],
            },
            ClassPriority.SLICE,
        ),
        ({FIRST_PAIR: [350], SECOND_PAIR: [5]}, ClassPriority.NETWORK),
        ({FIRST_PAIR: [350], SECOND_PAIR: [30]}, ClassPriority.NETWORK),
    ],
    ids=["interactive", "flood", "flood beside a busy lender"],
)
def test_traffic_above_the_capacity_of_a_link_fills_it(rates, priority):
    cluster, (_, (lender_gbps,)) = start_cluster(rates, class_priority=priority), rates.values()
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 0, 150) > 0.99 * lender_gbps
    assert measure_bottleneck_gbps(cluster, 150, 200) > 95


def test_the_last_slice_borrows_the_shares_of_one_whose_routers_are_down():
    cluster = start_cluster({FIRST_PAIR: [40], SECOND_PAIR: [40] * 6 + [90]})
    cluster.scheduler.run_until(20)
    cluster.stop_router(0)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 100, 300) == pytest.approx(90)


def test_each_part_of_a_disconnected_topology_lends():
    links = [(0, 1, 400, 5), (1, 2, 100, 10), (3, 4, 400, 5), (4, 5, 100, 10)]
    rates = {(0, 2): [90], (1, 2): [5], (3, 5): [90], (4, 5): [5]}
    cluster = start_cluster(rates, links, (0, 1, 0, 1, 0, 1))
    assert measure_admitted_gbps(cluster, rates, 60, 120) > 0.95 * 190


def test_a_site_whose_only_link_has_no_capacity_causes_no_reset():
    links = [*BOTTLENECK_LINKS, (2, 4, 0, 5)]
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [5]}, links, (0, 1, 1, 1, 0))
    cluster.scheduler.run_until(20)
    assert not any(router.synchronizer.database.resets for router in cluster.routers.values())
    assert measure_bottleneck_gbps(cluster) > 0.99 * 95


def test_loans_last_between_the_readings_of_a_long_cycle():
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [5]}, cycle_s=4 * 3600.0)
    assert measure_bottleneck_gbps(cluster, 60, 220) > 0.95 * 95


def test_one_shift_between_slices_costs_under_5_percent_of_a_cycle():
    cluster = start_cluster({FIRST_PAIR: [90] * 12 + [5], SECOND_PAIR: [5] * 12 + [90]})
    assert measure_bottleneck_gbps(cluster, 1, 300) > 0.95 * 95


def test_the_floors_of_idle_slices_take_under_5_percent_of_a_link():
    links = [*((site, 8, 400, 5) for site in range(8)), (8, 9, 100, 10)]
    rates = {(site, 9): [120 * (site == 0)] for site in range(8)}
    cluster = start_cluster(rates, links, (*range(8), 1, 1), dict.fromkeys(rates, 10))
    assert measure_admitted_gbps(cluster, [(0, 9)], 40, 60) > 95


def test_slices_lend_a_link_with_many_times_the_mean_latency():
    links = [*((site, (site + 1) % 4, 100, 0.2) for site in range(4)), (0, 2, 100, 10)]
    rates = {(0, 2): [280], (2, 0): [280]}
    cluster = start_cluster(rates, links, (0, 0, 1, 1))
    assert measure_admitted_gbps(cluster, rates, 200, 300) > 0.95 * 560


@pytest.mark.usefixtures("exact_readings")
def test_a_third_burst_finds_its_capacity_retained():
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [2, 2, 45] * 3 + [2]})
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 82, 90) > 40


@pytest.mark.usefixtures("exact_readings")
def test_a_reserve_ends_although_the_readings_no_longer_change():
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [2, 2, 45] * 3 + [2]})
    assert measure_bottleneck_gbps(cluster, 200, 250) > 0.95 * 92


def test_a_lender_that_has_stopped_flooding_lends_within_two_readings():
    rates, history = {FIRST_PAIR: [200] * 10 + [50], SECOND_PAIR: [200]}, {SECOND_PAIR: 0.5}
    assert measure_bottleneck_gbps(start_cluster(rates, history=history), 124, 150) > 90


@pytest.mark.usefixtures("exact_readings")
def test_the_margin_of_a_large_lender_takes_under_5_percent_of_a_full_link():
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: [80]}, history={FIRST_PAIR: 2})
    assert measure_bottleneck_gbps(cluster, 60, 80) > 95


@pytest.mark.usefixtures("exact_readings")
@pytest.mark.parametrize(
    "lender_gbps",
    [45, pytest.param(80, marks=mark_conflict("a reading of 80 Gbps can be 6 Gbps too high"))],
)
def test_a_large_lender_carries_what_static_shares_would(lender_gbps):
    rates = {FIRST_PAIR: [100], SECOND_PAIR: [lender_gbps]}
    cluster = start_cluster(rates, history={FIRST_PAIR: 2})
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 40, 60) == pytest.approx(lender_gbps)


def scale_readings(cluster, compute_factor):
    """Multiply site 1's reading ``index`` by ``compute_factor(index)``."""
    readings = cluster.share_network.readings
    read_site = readings.read_site
    readings.read_site = lambda site, index: (
        read_site(site, index) * (compute_factor(index) if site == 1 else 1)
    )


@pytest.mark.usefixtures("exact_readings")
@pytest.mark.parametrize(("borrower_gbps", "lender_gbps"), [(120, 40), (120, 70), (400, 70)])
def test_an_overestimated_lender_idles_under_5_percent_of_a_full_link(borrower_gbps, lender_gbps):
    rates = {FIRST_PAIR: [borrower_gbps], SECOND_PAIR: [lender_gbps]}
    cluster = start_cluster(rates, history={FIRST_PAIR: 2})
    scale_readings(cluster, lambda _: 1.08)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 40, 60) == pytest.approx(lender_gbps)
    assert measure_bottleneck_gbps(cluster, 60, 80) > 95


@pytest.mark.usefixtures("exact_readings")
@pytest.mark.parametrize(
    ("traffic_class", "lender_gbps"),
    [
        (TrafficClass.INTERACTIVE, 40),
        pytest.param(TrafficClass.INTERACTIVE, 70, marks=mark_conflict("it is never discounted")),
        (TrafficClass.DEFAULT, 40),
        (TrafficClass.DEFAULT, 70),
    ],
)
def test_an_overestimated_lender_of_a_higher_class_idles_under_5_percent(
    traffic_class, lender_gbps
):
    borrower, lender = (*FIRST_PAIR, TrafficClass.BULK), (*SECOND_PAIR, traffic_class)
    cluster = start_cluster({borrower: [120], lender: [lender_gbps]}, history={borrower: 2})
    scale_readings(cluster, lambda _: 1.08)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 40, 60) == pytest.approx(lender_gbps)
    assert measure_bottleneck_gbps(cluster, 60, 80) > 95


@pytest.mark.usefixtures("exact_readings")
def test_interactive_traffic_keeps_its_margin_beside_a_flood_of_bulk():
    keys = (0, 3, TrafficClass.BULK), (1, 3, TrafficClass.INTERACTIVE), (4, 3, TrafficClass.DEFAULT)
    rates = dict(zip(keys, ([150], [10, 10, 13, 13] * 6, [30]), strict=True))
    cluster = start_cluster(rates, [*BOTTLENECK_LINKS, (4, 2, 400, 5)], (0, 1, 1, 1, 2))
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 81, 201) > 0.99 * 11.5


@pytest.mark.usefixtures("exact_readings")
def test_an_unrelated_overload_does_not_lend_a_reserve():
    links = [*BOTTLENECK_LINKS, (0, 4, 400, 25), (4, 3, 400, 25), (0, 5, 100, 5)]
    rates = {FIRST_PAIR: [150], SECOND_PAIR: [2, 2, 2, 45] * 8, (0, 5): [200]}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0, 0))
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 161, 281) > 0.95 * 12.75


@pytest.mark.usefixtures("exact_readings")
def test_an_underestimated_lender_keeps_its_margin_if_the_network_can_afford_it():
    rates = {FIRST_PAIR: [120], SECOND_PAIR: [70], (0, 4): [300]}
    links = [*BOTTLENECK_LINKS, (0, 4, 800, 5)]
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0), {FIRST_PAIR: 2})
    scale_readings(cluster, lambda _: 0.97)
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 40, 60) == pytest.approx(70)


@pytest.mark.usefixtures("exact_readings")
def test_a_lender_without_a_margin_does_not_take_noise_for_a_denied_loan():
    cluster = start_cluster({FIRST_PAIR: [120], SECOND_PAIR: [70]}, history={FIRST_PAIR: 2})
    scale_readings(cluster, lambda index: 1.029 if index > 3 else 1.0)
    assert measure_bottleneck_gbps(cluster) > 95


@pytest.mark.parametrize(("period", "burst_gbps"), [(6, 15), (12, 15), (15, 35)])
def test_small_or_rare_bursts_of_a_lender_idle_under_5_percent_of_a_full_link(period, burst_gbps):
    second_gbps = ([2] * (period - 2) + [burst_gbps] * 2) * 10
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: second_gbps})
    assert measure_bottleneck_gbps(cluster, 300, 600) > 95


@pytest.mark.parametrize(("period", "burst_gbps"), [(6, 15), (6, 45), (15, 45)])
def test_a_lent_burst_loses_under_three_seconds(period, burst_gbps):
    second_gbps = ([2] * (period - 2) + [burst_gbps] * 2) * 3
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: second_gbps})
    for end_s in ROW_S * period * np.arange(1, 4):
        times_s = end_s - 20, end_s, FINE_STEP_S
        assert measure_admitted_gbps(cluster, [SECOND_PAIR], *times_s) > 17 / 20 * burst_gbps


@pytest.mark.usefixtures("exact_readings")
@pytest.mark.parametrize("row_s", [1.0, 10.0])
def test_short_bursts_of_a_borrower_cost_neither_slice_its_static_share(row_s, monkeypatch):
    def measure_pair(pair):
        cluster = start_cluster({FIRST_PAIR: ([5] * 5 + [150]) * 30, SECOND_PAIR: [40]})
        return measure_admitted_gbps(cluster, [pair], 60, 180, FINE_STEP_S)

    monkeypatch.setattr(f"{__name__}.ROW_S", row_s)
    assert measure_pair(SECOND_PAIR) == pytest.approx(40)
    assert measure_pair(FIRST_PAIR) > 0.99 * (5 * 5 + 50) / 6


def test_a_lender_without_short_readings_retains_the_capacity_of_frequent_bursts():
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: [0, 45] * 15})
    cluster.routers[1].receive_short_reading = lambda reading: None
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 101.5, 300) > 0.95 * 45 / 2


@mark_conflict("without short readings, a rare burst loses its first 13 s")
def test_a_rare_burst_without_short_readings_loses_under_three_seconds():
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: [2] * 10 + [45, 45, 2]})
    cluster.routers[1].receive_short_reading = lambda reading: None
    assert measure_admitted_gbps(cluster, [SECOND_PAIR], 100, 120, FINE_STEP_S) > 17 / 20 * 45


@mark_conflict("without short readings, frequent bursts keep their capacity idle")
def test_a_lender_without_short_readings_lends_between_frequent_bursts():
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: [2, 2, 2, 2, 45, 45] * 6})
    cluster.routers[1].receive_short_reading = lambda reading: None
    assert measure_bottleneck_gbps(cluster, 180, 300, FINE_STEP_S) > 95


def test_an_overloaded_slice_with_bursts_borrows_idle_capacity():
    cluster = start_cluster({FIRST_PAIR: [150, 150, 150, 600] * 8, SECOND_PAIR: [10]})
    assert measure_bottleneck_gbps(cluster, 100, 300, FINE_STEP_S) > 95


@pytest.mark.parametrize(
    "row_count", [6, pytest.param(2, marks=mark_conflict("each swap loses its first 2 s"))]
)
def test_swaps_lose_under_5_percent(row_count):
    assert measure_bottleneck_gbps(start_swaps(row_count), 120, 360, FINE_STEP_S) > 0.95 * 80


@pytest.mark.parametrize(
    ("first_gbps", "period", "burst_gbps"),
    [
        *((70, period, 15) for period in (6, 12)),
        *(pytest.param(100, period, 45, marks=LENT_BURST) for period in (4, 6, 9, 15)),
        pytest.param(100, 6, 15, marks=LENT_BURST),
    ],
)
@pytest.mark.usefixtures("exact_readings")
def test_repeated_bursts_carry_what_static_shares_would(first_gbps, period, burst_gbps):
    second_gbps = ([2] * (period - 2) + [burst_gbps] * 2) * 5
    cluster = start_cluster({FIRST_PAIR: [first_gbps], SECOND_PAIR: second_gbps})
    admitted_gbps = measure_admitted_gbps(cluster, [SECOND_PAIR], 30 * period + 1.5, 50 * period)
    assert admitted_gbps > 0.99 * np.mean(second_gbps)


@pytest.mark.parametrize(
    ("row_count", "start_s"),
    [
        *((row_count, 240) for row_count in (1, 2, 3)),
        (2, 0),
    ],
)
def test_fast_swaps_carry_what_static_shares_would(row_count, start_s):
    cluster = start_swaps(row_count)
    assert measure_bottleneck_gbps(cluster, start_s + 1.5, start_s + 120) > 0.99 * (50 + 4)


def test_large_frequent_bursts_of_a_lender_idle_under_5_percent_of_a_full_link():
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: ([2] * 4 + [45] * 2) * 5})
    assert measure_bottleneck_gbps(cluster, 180, 300) > 95


@pytest.mark.usefixtures("exact_readings")
def test_a_slice_whose_loans_are_denied_carries_what_static_shares_would():
    """Site 0 lends its direct route for a detour, whose owner then sends no grants."""
    links = [(0, 2, 400, 5), (1, 2, 400, 5), (2, 3, 100, 5), (0, 4, 400, 8), (4, 3, 100, 8)]
    rates = {FIRST_PAIR: [45], SECOND_PAIR: [95], (4, 3): [2]}
    history = {FIRST_PAIR: 20, SECOND_PAIR: 20, (4, 3): 60}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 2), history, max_segment_depth=3)
    assert measure_admitted_gbps(cluster, rates, 60, 80) > 0.99 * 142
    cluster.share_network.slice_faults[2].add(FaultKind.SHARE_OUTAGE)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 150, 450) > 0.99 * 45


def test_a_slice_borrows_a_second_detour_that_is_much_longer_than_the_first():
    links = [(0, 1, 200, 32), (1, 2, 200, 71), (0, 3, 400, 3), (2, 4, 100, 1)]
    links += [(3, 1, 200, 7), (1, 4, 400, 35), (2, 0, 100, 1)]
    rates, history = {(4, 2): [245], (1, 2): [5], (0, 2): [95]}, {(4, 2): 90, (1, 2): 280}
    cluster = start_cluster(rates, links, (0, 0, 0, 0, 1), history)
    assert measure_admitted_gbps(cluster, rates, 80, 100) > 0.99 * 345


@pytest.mark.parametrize(
    ("link", "source", "rate_gbps"),
    [
        pytest.param((0, 5, 800, 5), 0, ([400] * 2 + [10] * 10) * 4, id="bursts of the lender"),
        pytest.param((2, 5, 10, 5), 1, [35], id="the borrower floods another site"),
    ],
)
def test_unrelated_traffic_does_not_stop_a_lender_from_rerouting(link, source, rate_gbps):
    """Only site 0 has a detour within the segment depth."""
    links = [*BOTTLENECK_LINKS, (0, 4, 100, 15), (4, 3, 100, 15), link]
    rates = {FIRST_PAIR: [60], SECOND_PAIR: [95], (source, 5): rate_gbps}
    history = {FIRST_PAIR: 60, (source, 5): 5}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0, 0), history, max_segment_depth=3)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR, SECOND_PAIR, (1, 5)], 200, 400) > 0.95 * 155


def test_a_lender_reroutes_toward_a_flooded_site():
    links = [*BOTTLENECK_LINKS, (0, 4, 100, 15), (4, 3, 100, 15)]
    rates = {FIRST_PAIR: [60], SECOND_PAIR: [700]}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0), {FIRST_PAIR: 60}, max_segment_depth=3)
    assert measure_admitted_gbps(cluster, [FIRST_PAIR], 0, 100) > 0.99 * 60
    assert measure_bottleneck_gbps(cluster) > 0.95 * 160


@pytest.mark.parametrize(
    "detour_gbps",
    [
        200,
        150,
        pytest.param(130, marks=mark_conflict("the other router's margin fills the detour")),
    ],
)
def test_a_slice_without_a_controller_can_use_the_detour_for_which_it_lends(detour_gbps):
    links = [*BOTTLENECK_LINKS, (0, 4, 400, 8), (5, 4, 400, 5), (4, 3, detour_gbps, 13)]
    rates = {FIRST_PAIR: [60], (5, 3): [60], SECOND_PAIR: [30] * 6 + [130]}
    history = {FIRST_PAIR: 60, (5, 3): 60, SECOND_PAIR: 30}
    cluster = start_cluster(rates, links, (0, 1, 1, 1, 0, 0), history)
    cluster.scheduler.run_until(50)
    cluster.stop_controller(cluster.controllers[0][0])
    assert measure_admitted_gbps(cluster, [FIRST_PAIR, (5, 3)], 70, 150) > 0.99 * 120


def test_a_lender_with_sudden_rises_idles_under_5_percent_of_a_full_link(monkeypatch):
    monkeypatch.setattr(f"{__name__}.ROW_S", 1.0)
    cluster = start_cluster({FIRST_PAIR: [100], SECOND_PAIR: np.linspace(45, 22, 15).tolist() * 20})
    assert measure_bottleneck_gbps(cluster, 60, 300) > 95


def test_a_slice_carries_its_static_traffic_beside_one_that_claims_everything(tmp_path):
    (case,) = (each for each in list_cases("isolation") if each.name == "claims everything")
    designs, path = (
        [Design(mode, None, 1) for mode in (ShareMode.DYNAMIC, ShareMode.STATIC)],
        tmp_path / "deployment",
    )
    designs[0].provision_scenario(build_workload("demo", 101), path)
    dynamic, static = (simulate_case("demo", 101, case, each, path).slice_gbps for each in designs)
    assert np.delete(dynamic / static, FAULTY_SLICE).min() > 0.99


@mark_conflict("a frozen slice lends only what nearly all of its pairs have released")
def test_a_frozen_slice_lends_the_link_of_a_pair_that_has_stopped():
    rates = {FIRST_PAIR: [40] * 6 + [95], SECOND_PAIR: [40] * 6 + [1], (1, 2): [40]}
    cluster = start_cluster(rates)
    cluster.scheduler.run_until(30)
    router = cluster.routers[1]
    router.run_step(partial(router.core.receive_intent, build_write(IntentKind.FREEZE, 1)))
    assert measure_bottleneck_gbps(cluster) > 0.95 * 96


def test_a_slice_borrows_a_detour_that_is_not_held_for_a_frozen_slice():
    """The detours across the sites 1 and 2 are idle, and slice 1 is frozen with its share."""
    links = [(0, 3, 100, 5), (0, 1, 400, 5), (1, 3, 100, 5), (0, 2, 400, 9), (2, 3, 100, 9)]
    rates = {FIRST_PAIR: [40] * 3 + [165], SECOND_PAIR: [10], (2, 3): [10]}
    cluster = start_cluster(rates, links, (0, 1, 2, 2), {SECOND_PAIR: 80, (2, 3): 80})
    cluster.scheduler.run_until(15)
    router = cluster.routers[1]
    router.run_step(partial(router.core.receive_intent, build_write(IntentKind.FREEZE, 1)))
    assert measure_admitted_gbps(cluster, rates, 36, 60) > 0.995 * 185


def test_a_slice_borrows_a_detour_that_is_not_retained_by_one_without_readings():
    """As above, but slice 1 lends nothing because its router 4 has no readings."""

    def read_site(site, index):
        return read_intact(site, index) * (np.nan if site == 4 else 1)

    links = [(0, 3, 100, 5), (0, 1, 400, 5), (1, 3, 100, 5), (0, 2, 400, 9), (2, 3, 100, 9)]
    rates = {FIRST_PAIR: [40] * 6 + [165], SECOND_PAIR: [10], (2, 3): [10]}
    history = {SECOND_PAIR: 80, (2, 3): 80}
    cluster = start_cluster(rates, [*links, (1, 4, 100, 5)], (0, 1, 2, 2, 1), history)
    readings = cluster.share_network.readings
    read_intact, readings.read_site = readings.read_site, read_site
    assert measure_admitted_gbps(cluster, rates, 66, 90) > 0.995 * 185
