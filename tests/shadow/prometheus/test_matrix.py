"""Faults of counter collection. Unless stated, A sends 40 Gbps to B and scrapes are 1 s apart."""

import asyncio
import math
import random
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.cli import shadow_command
from geltrun.model.errors import InputError
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.client import Series
from geltrun.shadow.prometheus.labels import LabelMapping
from geltrun.shadow.prometheus.source import TooFewSamplesError, TrafficSource

MAPPING = LabelMapping(
    "from", "to", None, 2, {"A": 0, "B": 1}, {}, (250.0, 250.0), (), ("instance",)
)
INITIAL_BYTES = 10**15
FAULT_TIME_S = 60
POLL_TIMES_S = range(50, 130)


def count_bytes(time_s, rate_gbps=40):
    return INITIAL_BYTES + rate_gbps * time_s * BYTES_PER_GIGABIT


def count_half(time_s):
    return count_bytes(time_s) / 2


def build_series(get_value=count_bytes, times_s=range(130), **labels):
    samples = [(time_s, get_value(time_s)) for time_s in times_s]
    return Series({"from": "A", "to": "B"} | labels, samples)


def build_faulty_series(get_faulty_value, duration_s, **labels):
    def get_value(time_s):
        is_faulty = 0 <= time_s - FAULT_TIME_S < duration_s
        return get_faulty_value(time_s) if is_faulty else count_bytes(time_s)

    return build_series(get_value, **labels)


def build_source(list_series, poll_s=1, warnings=(), cache_s=None, **labels):
    async def fetch_series(window_s, time_s):
        return list_series(window_s, time_s), warnings

    query = SimpleNamespace(fetch_series=fetch_series, selector="m")
    return TrafficSource(query, replace(MAPPING, **labels), poll_s, cache_s=cache_s)


def measure_traffic(all_series, time_s, **options):
    def list_series(window_s, end_s):
        return [
            Series(series.metric, samples)
            for series in all_series
            if (samples := [each for each in series.values if 0 <= end_s - each[0] < window_s])
        ]

    return asyncio.run(build_source(list_series, **options).measure_traffic(time_s))


def list_polled_rates(*all_series, **options):
    return [measure_traffic(all_series, t, **options).rate_gbps[0, 1] for t in POLL_TIMES_S]


def assert_true_rate(*all_series, tolerance=1e-6, **options):
    np.testing.assert_allclose(list_polled_rates(*all_series, **options), 40, rtol=tolerance)


@pytest.mark.parametrize("duration_s", [1, 2])
@pytest.mark.parametrize("value", [0, -5, math.nan, math.inf, 2**64 - 1])
def test_a_stray_value_never_changes_a_rate(value, duration_s):
    assert_true_rate(build_faulty_series(lambda _: value, duration_s))


@pytest.mark.parametrize("error_bytes", [2**50, 100 * BYTES_PER_GIGABIT, -100 * BYTES_PER_GIGABIT])
def test_an_outlier_never_changes_a_rate(error_bytes):
    assert_true_rate(build_faulty_series(lambda time_s: count_bytes(time_s) + error_bytes, 1))


def test_a_reset_never_changes_a_rate():
    assert_true_rate(build_faulty_series(lambda t: count_bytes(t) - count_bytes(59.5), math.inf))


@pytest.mark.parametrize("duration_s", [1, 2, 3])
def test_a_recorded_sum_may_lack_one_router(duration_s):
    assert_true_rate(build_faulty_series(count_half, duration_s))


@pytest.mark.parametrize("duration_s", [2, 4, 6])
@pytest.mark.parametrize("stall_time_s", [59, 59.3])
def test_a_collector_may_stall_and_catch_up(stall_time_s, duration_s):
    assert_true_rate(build_faulty_series(lambda _: count_bytes(stall_time_s), duration_s))


@pytest.mark.parametrize("update_s", [1.1, 1.5, 2, 2.7, 3.5, 5, 7.3, 10, 15])
def test_a_counter_may_be_updated_more_slowly_than_it_is_polled(update_s):
    slow = build_series(lambda time_s: count_bytes(time_s // update_s * update_s))
    assert_true_rate(slow, tolerance=0.05)
    if update_s <= 10:
        assert_true_rate(slow, build_series(**{"from": "B", "to": "A"}), tolerance=0.05)


@pytest.mark.parametrize("overlap_s", [0, 1, 4, 30])
def test_a_relabelled_series_counts_once(overlap_s):
    old = build_series(lambda t: count_bytes(min(t, 59.5)), range(60 + overlap_s), alias="old")
    assert_true_rate(old, build_series(times_s=range(60, 130), alias="new"))


def test_traffic_that_moves_to_another_router_counts_once():
    assert_true_rate(
        build_series(lambda time_s: count_bytes(min(time_s, 59.5)), router="a1"),
        build_series(lambda time_s: count_bytes(max(time_s, 59.5)), router="a2"),
    )


@pytest.mark.parametrize("gap_s", [1, 2, 5])
def test_one_of_two_routers_may_miss_scrapes(gap_s):
    times_s = [time_s + 0.4 for time_s in range(130) if not 0 <= time_s - FAULT_TIME_S < gap_s]
    assert_true_rate(build_series(count_half), build_series(count_half, times_s, router="a2"))


@pytest.mark.parametrize("label", ["prometheus_replica", "__replica__"])
def test_replicas_count_once_and_one_may_fail(label):
    assert_true_rate(build_series(times_s=range(70), **{label: "0"}), build_series(**{label: "1"}))


@pytest.mark.parametrize(("new_gbps", "delay_s"), [(200, 2), (1, 2), (0, 7)])
def test_a_true_change_is_followed(new_gbps, delay_s):
    series = build_faulty_series(
        lambda t: count_bytes(t - 60, new_gbps) + count_bytes(60) - INITIAL_BYTES, math.inf
    )
    expected = [new_gbps if time_s >= 60 + delay_s else 40 for time_s in POLL_TIMES_S]
    rates = list_polled_rates(series, build_series(**{"from": "B", "to": "A"}))
    assert rates == pytest.approx(expected)


@pytest.mark.parametrize(
    ("all_series", "message"),
    [
        ([build_series(lambda t: 5e9 * random.Random(t).uniform(0.97, 1.03))], "a gauge"),
        ([build_series(lambda t: count_bytes(t, 80) % 2**32)], "a 32-bit counter"),
        ([build_series(lambda t: 8 * count_bytes(t))], "expected a count of bytes"),
        ([build_series(policy=str(index)) for index in range(7)], "'A' sum to more than"),
        ([build_series(lambda _: INITIAL_BYTES)], "no counter is increasing"),
        ([build_series(lambda t: count_bytes(t // 130 * 130))], "--poll-seconds"),
    ],
)
def test_series_that_give_no_true_rate_are_refused_with_the_cause(all_series, message):
    for time_s in POLL_TIMES_S:
        with pytest.raises(InputError, match=message):
            measure_traffic(all_series, time_s)


def test_a_bad_series_leaves_the_other_pairs_measured():
    bad = build_series(lambda time_s: 8 * count_bytes(time_s), **{"from": "B", "to": "A"})
    measurement = measure_traffic([build_series(), bad], 60)
    np.testing.assert_allclose(measurement.rate_gbps, [[np.nan, 40], [np.nan, np.nan]])
    assert "'from': 'B'" in measurement.errors[0]


def test_a_start_waits_for_the_samples_of_a_new_server():
    def list_series(window_s, time_s):
        return [] if time_s is not None else [build_series(times_s=range(next(sample_counts)))]

    sample_counts, source = iter([1, 1, 2, 2, 3, 3, 4]), build_source(list_series, poll_s=0.001)
    with pytest.raises(TooFewSamplesError):
        asyncio.run(source.measure_traffic())
    assert asyncio.run(source.wait_for_traffic()).rate_gbps[0, 1] == pytest.approx(40)


def test_a_partial_result_is_no_sample_while_series_are_missing():
    both, warnings = [build_series(count_half, router=name) for name in ("a1", "a2")], []
    responses = iter([both, both[:1], both[:1], both])
    source = build_source(
        lambda _, time_s: next(responses) if time_s is None else [], warnings=warnings
    )
    assert asyncio.run(source.measure_traffic()).rate_gbps[0, 1] == pytest.approx(40)
    warnings.append("remote_read: refused")
    for _ in range(2):
        with pytest.raises(InputError, match=r"1 series are missing.*remote_read"):
            asyncio.run(source.measure_traffic())
    assert asyncio.run(source.measure_traffic()).rate_gbps[0, 1] == pytest.approx(40)


def test_replicas_that_differ_in_another_label_count_once():
    assert_true_rate(build_series(instance="collector-1"), build_series(instance="collector-2"))


def test_a_stop_is_followed_as_soon_as_any_other_change():
    stopped = build_series(lambda time_s: count_bytes(min(time_s, FAULT_TIME_S)))
    reverse = build_series(**{"from": "B", "to": "A"})
    assert measure_traffic([stopped, reverse], FAULT_TIME_S + 2, cache_s=0).rate_gbps[0, 1] == 0


def test_without_a_declared_cache_a_stopped_rate_is_held_from_the_first_repeated_value():
    stopped = build_series(lambda time_s: count_bytes(min(time_s, FAULT_TIME_S)))
    reverse = build_series(**{"from": "B", "to": "A"})
    for time_s in POLL_TIMES_S:
        result = measure_traffic([stopped, reverse], time_s)
        assert (result.rate_gbps - result.held_gbps)[0, 1] == pytest.approx(40 * (time_s <= 60))
        assert result.held_gbps[1, 0] == 0


def test_a_declared_cache_that_is_shorter_than_a_scrape_is_averaged():
    cached = build_series(lambda time_s: count_bytes(time_s // 0.7 * 0.7))
    reverse = build_series(**{"from": "B", "to": "A"})
    source_rates_gbps = list_polled_rates(cached, reverse, cache_s=0.7)
    np.testing.assert_allclose(source_rates_gbps, 40, rtol=0.05)


@pytest.mark.parametrize("period_s", [3, 5, 10])
def test_a_counter_that_is_often_reset_has_its_rate(period_s):
    assert_true_rate(build_series(lambda t: count_bytes(t % period_s + 0.4) - INITIAL_BYTES))


def test_a_missed_scrape_at_a_reset_is_no_pause():
    times_s = [time_s for time_s in range(130) if time_s != 60]
    assert_true_rate(build_series(lambda t: count_bytes(t % 60 + 0.4) - INITIAL_BYTES, times_s))


def test_the_first_value_of_a_slow_counter_is_not_reported_as_impossible():
    slow = build_series(lambda time_s: count_bytes(time_s // 10 * 10))
    for time_s in range(60, 70):
        assert not any("impossible" in text for text in measure_traffic([slow], time_s).warnings)


@pytest.mark.parametrize("value", [0, -5, math.nan, 2**64 - 1])
def test_a_few_impossible_samples_are_reported_and_skipped(value):
    series = build_series(lambda t: value if t in (51, 54, 57) else count_bytes(t))
    result = measure_traffic([series], 61)
    assert result.rate_gbps[0, 1] == pytest.approx(40)
    assert not result.errors
    assert "skipped impossible samples of 1 series, such as {'from': 'A'" in result.warnings[0]


def test_a_stop_and_a_stall_have_the_same_samples_until_the_stall_ends():
    stopped = build_series(lambda time_s: count_bytes(min(time_s, FAULT_TIME_S)))
    stalled = build_faulty_series(lambda _: count_bytes(FAULT_TIME_S), 7)
    assert stopped.values[: FAULT_TIME_S + 7] == stalled.values[: FAULT_TIME_S + 7]
    assert_true_rate(stalled, build_series(**{"from": "B", "to": "A"}))


def test_two_scraped_routers_that_share_a_load_evenly_both_count():
    second = build_series(lambda time_s: count_half(time_s) * 1.001 - 2.5e6 * time_s, instance="a2")
    assert_true_rate(build_series(count_half, instance="a1"), second, sum_labels=("instance",))


def test_a_partial_first_result_is_refused():
    source = build_source(lambda *_: [build_series()], warnings=["remote_read: refused"])
    with pytest.raises(InputError, match=r"remote_read.*must be complete"):
        shadow_command._load_deployment(SimpleNamespace(), None, source)


def test_the_long_window_is_read_in_queries_of_the_usual_size():
    windows_s = []
    source = build_source(lambda window_s, _: windows_s.append(window_s) or [build_series()])
    asyncio.run(source.measure_traffic())
    assert windows_s == [12] * 4


@pytest.mark.parametrize("label", ["replica", "instance"])
@pytest.mark.parametrize("order", [1, -1])
def test_a_recovering_replica_does_not_replace_a_working_one(label, order):
    stalled = build_faulty_series(lambda _: count_bytes(FAULT_TIME_S), 20, **{label: "0"})
    assert_true_rate(*[stalled, build_series(**{label: "1"})][::order])
