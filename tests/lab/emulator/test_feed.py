from dataclasses import replace

import numpy as np
import pytest

from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.codec import encode_value
from geltrun.model.ingress import IngressTimeline
from geltrun.model.scenario import Fault, FaultKind, Scenario, TelemetryModel, TelemetrySettings
from geltrun.model.traffic import TrafficSeries
from tests.topologies import build_topology

SITE_COUNT = 60
PAIR_COUNT = SITE_COUNT**2


def build_scenario(row_gbps, faults=(), rows_per_cycle=1, **telemetry):
    topology = build_topology([(site, site + 1, 400, 1) for site in range(SITE_COUNT - 1)])
    source, target = np.divmod(np.arange(PAIR_COUNT, dtype=np.int32), SITE_COUNT)
    traffic = TrafficSeries(
        source, target, np.outer(row_gbps, np.ones(PAIR_COUNT)), 0.0, 300 / rows_per_cycle
    )
    return Scenario(
        topology,
        traffic,
        traffic,
        telemetry=TelemetrySettings(**telemetry),
        faults=faults,
        rows_per_cycle=rows_per_cycle,
    )


def build_feeds(row_gbps=(2.0,) * 40, slice_count=3, read_interval_s=None, **options):
    scenario = build_scenario(row_gbps, **options)
    site_slice = np.arange(SITE_COUNT) % slice_count
    return [
        TelemetryFeed(scenario, site_slice, index, read_interval_s) for index in range(slice_count)
    ]


def compute_raw_rates(reads):
    return np.diff([sample.byte_count for sample in reads], axis=0) * 8e-9 / 300


def test_raw_estimates_differ_by_ten_percent_on_a_quarter_of_pairs():
    first, second, _ = (compute_raw_rates(f.read(0, 30)) for f in build_feeds(peak_read_loss=0))
    ratio = np.maximum(first, second) / np.minimum(first, second)
    assert np.mean(ratio >= 1.1) == pytest.approx(0.25, abs=0.02)


def test_bias_has_a_correlation_time_of_twelve_cycles():
    error = np.log(compute_raw_rates(build_feeds(peak_read_loss=0)[0].read(0, 39)) / 2)
    assert np.mean(error[12:] * error[:-12]) == pytest.approx(0.042**2 / np.e, rel=0.1)


def test_a_read_counts_the_traffic_of_earlier_cycles_only():
    reads = build_feeds([1.0, 5.0, 9.0], peak_read_loss=0)[0].read(-2, 2)
    assert compute_raw_rates(reads).mean(axis=1) == pytest.approx([1, 1, 1, 5], rel=0.01)


def test_counters_wrap():
    first, *_, last = build_feeds(peak_read_loss=0)[0].read(0, 39)
    assert np.any(last.byte_count < first.byte_count)


def test_loss_follows_load_and_half_of_it_takes_whole_routers():
    reads = build_feeds([2.0] + [1.0] * 200, peak_read_loss=0.2)[0].read(1, 200)
    pair_loss = 1 - np.mean([len(sample.source) for sample in reads]) / PAIR_COUNT
    router_loss = 1 - np.mean([len(np.unique(sample.source)) for sample in reads]) / SITE_COUNT
    assert (pair_loss, router_loss) == pytest.approx((0.1, 0.05), abs=0.006)


@pytest.mark.parametrize(("end_cycle", "restart_cycle"), [(None, 3), (5, 5)])
def test_a_restart_resets_the_counters_of_one_router(end_cycle, restart_cycle):
    faults = (Fault(FaultKind.ROUTER_RESTART, 7, 3, end_cycle),)
    *outage, restart = build_feeds(faults=faults, peak_read_loss=0)[0].read(3, restart_cycle)
    assert all(7 not in sample.source for sample in outage)
    assert list(restart.source[restart.byte_count == 0]) == [7] * SITE_COUNT


@pytest.mark.parametrize("model", TelemetryModel)
def test_telemetry_does_not_depend_on_earlier_requests(model):
    used_feed, fresh_feed = build_feeds(model=model)[1], build_feeds(model=model)[1]
    used_feed.read(35, 39)
    assert encode_value(used_feed.read(-3, 4)) == encode_value(fresh_feed.read(-3, 4))


@pytest.mark.parametrize("slice_count", [1, 2, 5])
@pytest.mark.parametrize("model", list(TelemetryModel)[1:])
def test_views_bracket_the_true_demand_within_the_divergence(model, slice_count):
    feeds = build_feeds(slice_count=slice_count, model=model)
    rate_gbps = np.array([[view.demands.rate_gbps for view in f.read(0, 20)] for f in feeds])
    low, high = rate_gbps.min(axis=0), rate_gbps.max(axis=0)
    assert np.all((low <= 2.0) & (high >= 2.0) & (high <= low * 1.15 + 1e-12))
    assert slice_count == 1 or np.max(high / low) > 1.1


@pytest.mark.parametrize(
    ("model", "expected"), [(TelemetryModel.OWN_HIGH, 1.15), (TelemetryModel.OWN_LOW, 1 / 1.15)]
)
def test_own_pairs_are_at_one_extreme(model, expected):
    demands = build_feeds(model=model)[0].read(0, 0)[0].demands
    own_gbps, other_gbps = (demands.rate_gbps[demands.source == site] for site in (0, 1))
    assert own_gbps / other_gbps == pytest.approx(expected)


def test_each_read_inside_a_cycle_has_fresh_noise_and_only_past_traffic():
    feed = build_feeds([2.0, 8.0], read_interval_s=10, rows_per_cycle=10, peak_read_loss=0)[0]
    reads = [feed.read(0, 0, offset_s)[0] for offset_s in (0, 10, 20, 30, 40)]
    error = np.log(30 * compute_raw_rates(reads) / [[2], [2], [2], [8]])
    assert error.mean(axis=1) == pytest.approx(0, abs=0.005)
    assert np.diff(error, axis=0).std() == pytest.approx(0.042 * 2**0.5, rel=0.05)


@pytest.mark.parametrize("read_interval_s", [None, 10])
def test_a_read_within_ten_seconds_of_another_repeats_the_one_before(read_interval_s):
    feed = build_feeds(read_interval_s=read_interval_s)[0]
    reads = [feed.read(1, 1, offset_s)[0] for offset_s in (9, 12, 21, 22, 291, 17)]
    assert [each.read_time_s[0] for each in reads] == [300, 312, 312, 322, 322, 312]
    assert encode_value(reads[1]) == encode_value(reads[2])


def test_different_readers_have_the_same_noise_within_one_interval():
    feed = build_feeds(read_interval_s=10, peak_read_loss=0)[0]
    reads = [feed.read(1, 1, offset_s, f"reader-{offset_s}")[0] for offset_s in (10, 12, 16, 20)]
    assert [each.read_time_s[0] for each in reads] == [310, 312, 316, 320]
    first, second, third = compute_raw_rates(reads)
    np.testing.assert_allclose([second, third], [2 * first] * 2, rtol=1e-6)


@pytest.mark.parametrize(
    "other_reads",
    [
        pytest.param([(0, 15.0), (2, 40.0), (2, 45.0), (2, 80.0)], id="before a restart"),
        pytest.param([(3, 0.0)], id="standby in the next cycle"),
        pytest.param([(2, 250.0)], id="standby ahead in the same cycle"),
    ],
)
def test_a_sample_does_not_depend_on_other_reads(other_reads):
    used_feed, fresh_feed = (build_feeds(read_interval_s=10)[0] for _ in range(2))
    for cycle, offset_s in other_reads:
        used_feed.read(cycle, cycle, offset_s)
    for cycle, offset_s in (2, 93.0), (3, 0.0):
        (sample,) = used_feed.read(cycle, cycle, offset_s)
        assert sample.read_time_s[0] == 300 * cycle + offset_s
        assert encode_value([sample]) == encode_value(fresh_feed.read(cycle, cycle, offset_s))


def test_counters_restart_from_zero_inside_a_cycle():
    faults = (Fault(FaultKind.ROUTER_RESTART, 0, 1, offset_s=200),)
    (sample,) = build_feeds(faults=faults, peak_read_loss=0)[0].read(2, 2)
    assert sample.byte_count[:SITE_COUNT].mean() * 8e-9 == pytest.approx(2 * 100, rel=0.03)


def test_a_router_reading_is_noisy_lossy_and_one_second_late():
    scenario = build_scenario([2.0, 8.0], rows_per_cycle=10, peak_read_loss=0.2)
    readings = RouterReadings(scenario)
    assert [readings.get_index(time_s) for time_s in (0, 1, 40.9, 41)] == [-1, 0, 3, 4]
    assert np.nanmean(readings.read_pairs(3)) == pytest.approx(2, rel=0.01)
    error = np.log([readings.read_pairs(index) / 8 for index in range(4, 100)])
    assert np.nanstd(error) == pytest.approx(0.042 * 2**0.5, rel=0.05)
    assert np.nanmean(error[0] * error[1]) == pytest.approx(0.042**2, rel=0.15)
    assert np.isnan(error).mean() == pytest.approx(0.2, abs=0.02)
    np.testing.assert_equal(readings.read_site(5, 40), RouterReadings(scenario).read_site(5, 40))


def test_reads_of_an_old_cluster_recompute_no_history(monkeypatch):
    monkeypatch.delattr(TelemetryFeed, "_advance_counters")
    feed, restarted = (build_feeds(peak_read_loss=0)[0] for _ in range(2))
    feed.read(10**6, 10**6, 100.0)
    reads = feed.read(10**6, 10**6 + 36)
    np.testing.assert_equal(
        restarted.read(10**6 + 36, 10**6 + 36)[0].byte_count, reads[-1].byte_count
    )
    error = np.log(compute_raw_rates(reads) / 2)
    assert error.mean() == pytest.approx(0, abs=0.005)
    assert error.std() == pytest.approx(0.042 * np.sqrt(2), rel=0.05)


def test_the_change_to_steady_counters_is_no_plausible_increment():
    feed = build_feeds(peak_read_loss=0)[0]
    before, across, after = compute_raw_rates(
        feed.read(feed.steady_cycle - 2, feed.steady_cycle + 1)
    )
    assert [before.mean(), after.mean()] == pytest.approx([2, 2], rel=0.01)
    assert across.min() > 1e8


def build_sibling_scenario():
    """Return a scenario without lost reads, and a timeline in which router 0 leaves at 400 s."""
    scenario = generate_scenario("demo", cycle_count=3, router_count=28)
    scenario = replace(scenario, faults=(), telemetry=TelemetrySettings(peak_read_loss=0.0))
    timeline = IngressTimeline(scenario.topology)
    timeline.record_move(400.0, [0], np.array([False]))
    return scenario, timeline


@pytest.mark.parametrize("steady_count", [0, 1])
def test_siblings_count_their_parts_with_the_same_errors(steady_count):
    scenario, timeline = build_sibling_scenario()
    feed = TelemetryFeed(scenario, np.zeros(28, int), 0, timeline=timeline)
    if cycle := steady_count * feed.steady_cycle:
        timeline.record_move(900.0, [0], np.array([True]))
        timeline.record_move(cycle * 300 + 400.0, [0], np.array([False]))
    reads = feed.read(cycle, cycle + 3)
    counts = np.diff([each.byte_count for each in reads], axis=0).astype(float)
    leaving, staying = (counts[:, reads[0].source == router] for router in (0, 1))
    np.testing.assert_allclose(leaving[0], staying[0], rtol=1e-5)
    np.testing.assert_allclose(leaving[1] / (leaving[1] + staying[1]), 1 / 6, rtol=1e-5)
    assert not leaving[2].any()
    true_gbps = scenario.get_offered_rates(0, cycle + 2).sum()
    assert staying[2].sum() / 300 / 1.25e8 == pytest.approx(true_gbps, rel=0.1)


def test_siblings_read_their_parts_with_the_same_errors():
    readings = RouterReadings(*build_sibling_scenario())
    np.testing.assert_array_equal(readings.read_site(0, 40), readings.read_site(1, 40))
    assert not readings.read_site(0, 41).any()
    assert readings.read_site(1, 41).sum() / readings.read_site(1, 40).sum() == pytest.approx(
        2, 0.1
    )
