"""The rates that an agent derives from a device that caches its counters."""

import asyncio
import os
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from geltrun.model.device import build_idle_measurements
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.router.cached_counters import CachedCounterMeter
from geltrun.router.driver import Driver
from geltrun.router.driver_adapter import DriverAdapter
from tests.router.loopback_cluster import DEPLOYMENT

RATE_GBPS = np.array([0.0, 10, 30, 20])
NO_DIRECTORY = Path(os.devnull)


def build_context(declared_period_s, data_directory=NO_DIRECTORY):
    settings = ClusterSettings(gnmi_cache_s=declared_period_s)
    return SimpleNamespace(settings=settings, data_directory=data_directory)


def list_rates(count_gigabits, declared_period_s, poll_s, duration_s, gap_s=(0, 0)):
    """Return the times of the short readings, and their rates. ``gap_s`` has no polls."""
    context = build_context(declared_period_s)
    listener, driver = Mock(), Mock(context=context, config=DEPLOYMENT.build_router_config(0))
    driver.report_timeout_s = Driver.report_timeout_s
    adapter = DriverAdapter(driver, listener, Mock(), Mock())
    for time_s in np.arange(0, duration_s, poll_s).tolist():
        if gap_s[0] < time_s < gap_s[1]:
            continue
        byte_count = (1e3 + count_gigabits(time_s)) * BYTES_PER_GIGABIT
        adapter.receive_counters(byte_count.astype(np.uint64), time_s)
    readings = [call.args[0] for call in listener.receive_short_reading.call_args_list]
    return np.array([e.arrives_at_s for e in readings]), np.array([e.rate_gbps for e in readings])


def date_counters(time_s, period_s, is_staggered=True):
    phase = 0.13 + is_staggered * np.arange(4) / 4
    return (np.floor(time_s / period_s + phase) - phase) * period_s


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize("is_staggered", [False, True])
@pytest.mark.parametrize("period_s", [2.0, 30.0])
def test_constant_traffic_has_its_rate_or_none_at_all(period_s, is_staggered, is_declared):
    time_s, rate_gbps = list_rates(
        lambda t: RATE_GBPS * date_counters(t, period_s, is_staggered),
        period_s * is_declared,
        0.1,
        6 * period_s,
    )
    is_known = np.isfinite(rate_gbps).any(axis=1) & (is_declared or rate_gbps.any(axis=1))
    assert is_known[time_s > 2 * period_s].all()
    assert np.allclose(rate_gbps[is_known], RATE_GBPS, rtol=0.06)


def test_cached_traffic_that_stops_and_resumes_is_followed_without_a_burst():
    def count_gigabits(time_s):
        counted_at_s = date_counters(time_s, 2.0)
        return RATE_GBPS * (np.minimum(counted_at_s, 10) + np.maximum(counted_at_s - 30, 0))

    time_s, rate_gbps = list_rates(count_gigabits, 2.0, 0.1, 40)
    assert not rate_gbps[(time_s > 17) & (time_s < 30)].any()
    assert np.allclose(rate_gbps[time_s > 35], RATE_GBPS, rtol=0.06)
    assert (np.nanmax(rate_gbps, axis=0) <= 1.06 * RATE_GBPS).all()


@pytest.mark.parametrize("declared_period_s", [0.0, 2.0])
@pytest.mark.parametrize("start_s", [0.05, 10.05])
@pytest.mark.parametrize("duration_s", [1.2, 1.7, 2.2, 3.2, 9.7])
def test_a_gap_in_the_polls_changes_no_rate(duration_s, start_s, declared_period_s):
    gap_s = start_s, start_s + duration_s
    time_s, rate_gbps = list_rates(
        lambda t: RATE_GBPS * date_counters(t, 2.0), declared_period_s, 0.1, 40, gap_s
    )
    is_known = np.isfinite(rate_gbps).any(axis=1)
    assert is_known[time_s > gap_s[1] + 4].all()
    assert np.allclose(rate_gbps[is_known], RATE_GBPS, rtol=0.06)


def test_no_counter_looks_idle_after_a_site_is_added():
    meter = CachedCounterMeter(2.0)
    for time_s in np.arange(0, 20, 0.1).tolist():
        byte_count = (1e3 + RATE_GBPS * date_counters(time_s, 2.0)) * BYTES_PER_GIGABIT
        site_count = 3 if time_s < 10 else 4
        rate_gbps = meter.measure_rates(byte_count[:site_count].astype(np.uint64), time_s)
        assert np.isnan(rate_gbps).all() or np.allclose(rate_gbps, RATE_GBPS[:site_count], 0.06)
    assert np.isfinite(rate_gbps).all()


def test_a_declared_period_near_the_polling_interval_is_averaged():
    time_s, rate_gbps = list_rates(lambda t: RATE_GBPS * date_counters(t, 0.55), 0.55, 0.5, 30)
    assert np.allclose(rate_gbps[time_s > 5], RATE_GBPS, rtol=0.21)


@pytest.mark.parametrize("declared_period_s", [0.0, 30.0])
def test_a_stop_of_live_counters_shows_at_once(declared_period_s):
    time_s, rate_gbps = list_rates(lambda t: RATE_GBPS * min(t, 5), declared_period_s, 0.1, 10)
    assert np.allclose(rate_gbps[time_s < 5], RATE_GBPS)
    assert not rate_gbps[time_s > 5.7].any()


def list_metered_rates(polls):
    """``polls`` yields the time of each poll and that of its counters. Skip the first 15 s."""
    meter, rates_gbps = CachedCounterMeter(0.0), []
    for time_s, counted_at_s in polls:
        byte_count = (1e3 + RATE_GBPS * counted_at_s) * BYTES_PER_GIGABIT
        rate_gbps = meter.measure_rates(byte_count.astype(np.uint64), time_s)
        rates_gbps += [rate_gbps] * (time_s > 15)
    return np.array(rates_gbps)


@pytest.mark.parametrize("refresh_s", [0.2, 0.3, 1.0])
def test_a_cache_whose_refreshes_delay_their_polls_has_rates(refresh_s):
    refreshes_s = np.arange(0, 40, 2 + refresh_s).tolist()
    polls = ((each + 0.1 * index, each) for each in refreshes_s for index in range(20))
    assert np.allclose(list_metered_rates(polls), RATE_GBPS, rtol=0.06)


@pytest.mark.parametrize("seed", range(5))
def test_uneven_polls_never_count_two_refreshes_as_one(seed):
    times_s = np.random.default_rng(seed).choice([0.1, 0.4], 2000, p=[0.7, 0.3]).cumsum()
    rate_gbps = list_metered_rates((each, each // 2 * 2) for each in times_s.tolist())
    assert np.allclose(rate_gbps, RATE_GBPS, rtol=0.3)


def list_reported_rates(byte_counts, declared_period_s, data_directory=NO_DIRECTORY):
    """Return the ``offered_gbps`` that an agent reports after each poll, which takes 0.1 s."""
    config, rates_gbps = DEPLOYMENT.build_router_config(0), []
    context = build_context(declared_period_s, data_directory)
    driver = Mock(context=context, config=config, report_timeout_s=Driver.report_timeout_s)
    adapter = DriverAdapter(driver, Mock(), Mock(), Mock())
    for index, byte_count in enumerate(map(np.uint64, byte_counts)):
        idle = build_idle_measurements(config)
        driver.get_measurements.return_value = replace(idle, offered_byte_count=byte_count)
        adapter.receive_counters(byte_count, index / 10)
        rates_gbps.append(adapter.get_measurements(config, index / 10).offered_gbps)
    return np.array(rates_gbps)


@pytest.mark.parametrize("first_count", [0, 10**6])
def test_one_packet_leaves_the_rates_of_an_idle_device_known(first_count):
    byte_counts = ([0, 0, 0, first_count + 1500 * (index > 20)] for index in range(60))
    assert (list_reported_rates(byte_counts, 0.0)[10:] == 0).all()


def test_the_first_refresh_of_a_declared_cache_makes_its_rates_unknown():
    rate_gbps = list_reported_rates(([0, 0, 0, 10**9 * (index > 20)] for index in range(60)), 30.0)
    assert (rate_gbps[:20] == 0).all()
    assert np.isnan(rate_gbps[21:]).all()


@pytest.mark.parametrize("is_cleared", [False, True])
@pytest.mark.parametrize("extra_at_s", [20.1, 25.0, 29.0, 29.9])
def test_a_refresh_outside_the_schedule_changes_no_rate(extra_at_s, is_cleared):
    meter = CachedCounterMeter(0.0)
    for step in range(900):
        time_s, is_after = step / 10, step >= round(10 * extra_at_s)
        counted_s = max(step // 100 * 10.0, is_after * extra_at_s) + 1e3
        counted_s -= (extra_at_s + 1e3) * (is_cleared and is_after)
        byte_count = (RATE_GBPS * counted_s * BYTES_PER_GIGABIT).astype(np.uint64)
        rate_gbps = meter.measure_rates(byte_count, time_s)
        if time_s >= 20:
            assert rate_gbps == pytest.approx(RATE_GBPS, rel=0.06), time_s


def test_a_live_device_that_starts_to_cache_has_its_rates_again():
    polls = ((step / 10 - 15, step / 10 if step < 100 else step // 20 * 2) for step in range(600))
    assert np.allclose(list_metered_rates(polls), RATE_GBPS, rtol=0.06)


def test_rare_packets_revive_no_stopped_rate():
    def count_gigabits(time_s):
        return RATE_GBPS * min(time_s, 5) + np.array([1e-5, 0, 0, 0]) * (time_s // 10)

    time_s, rate_gbps = list_rates(count_gigabits, 0.0, 0.1, 100)
    assert not rate_gbps[time_s > 5.7, 1:].any()


def test_an_undeclared_cache_is_not_idle_after_a_restart(tmp_path):
    async def run_first_agent():
        config, context = DEPLOYMENT.build_router_config(0), build_context(0.0, tmp_path)
        driver = Mock(context=context, config=config, report_timeout_s=Driver.report_timeout_s)
        driver.run = lambda listener: asyncio.Event().wait()
        adapter = DriverAdapter(driver, Mock(), Mock(), Mock())
        task = asyncio.create_task(adapter.run_forever())
        for index, byte_count in enumerate(byte_counts):
            adapter.receive_counters(np.uint64(byte_count), index / 10)
        async with asyncio.timeout(20):
            while not any(path.read_text() for path in tmp_path.iterdir()):
                await asyncio.sleep(0.01)
        task.cancel()

    byte_counts = [RATE_GBPS * BYTES_PER_GIGABIT * (1 + index // 30) * 3 for index in range(100)]
    asyncio.run(run_first_agent())
    rate_gbps = list_reported_rates(byte_counts, 0.0, tmp_path)
    assert np.isnan(rate_gbps[:60]).all()
    assert np.allclose(rate_gbps[70:], RATE_GBPS)
    idle_gbps = list_reported_rates([byte_counts[0]] * 100, 0.0, tmp_path)
    assert (idle_gbps[70:] == 0).all()


@pytest.mark.parametrize("declared_period_s", [0.0, 10.0])
@pytest.mark.parametrize("short_period_s", [0.01, 2.0])
def test_each_counter_has_its_own_period(short_period_s, declared_period_s):
    period_s = np.array([10, short_period_s, 10, 10])
    time_s, rate_gbps = list_rates(
        lambda t: RATE_GBPS * date_counters(t, period_s), declared_period_s, 0.1, 70
    )
    assert np.allclose(rate_gbps[time_s > (20 if declared_period_s else 30)], RATE_GBPS, rtol=0.06)


@pytest.mark.parametrize("declared_period_s", [0.0, 10.0])
def test_a_live_counter_with_rare_packets_follows_a_step_at_once(declared_period_s):
    def count_gigabits(time_s):
        step_gigabits = 30 * (min(time_s, 70) - 63) * (time_s > 63)
        return np.array([0, 10 * time_s, 1e-5 * (time_s // 10) + step_gigabits, 0])

    time_s, rate_gbps = list_rates(count_gigabits, declared_period_s, 0.1, 90)
    assert rate_gbps[(time_s > 63.6) & (time_s < 70), 2] == pytest.approx(30, rel=0.01)
    assert rate_gbps[time_s > 70.7, 2].max() < 0.01


@pytest.mark.parametrize("links", [[], [0], [0, 1]])
def test_failed_links_may_be_an_array(links):
    config = DEPLOYMENT.build_router_config(0)
    driver = Mock(context=build_context(0.0), config=config, report_timeout_s=1.0)
    driver.get_measurements.return_value = build_idle_measurements(config)
    adapter = DriverAdapter(driver, Mock(), Mock(), Mock())
    adapter.set_conditions(RATE_GBPS, np.array(links, int))
    expected_gbps = build_idle_measurements(config, links).capacity_gbps
    assert np.array_equal(adapter.get_measurements(config, 0.0).capacity_gbps, expected_gbps)


def test_stray_packets_leave_no_cache_period_for_the_next_process():
    meter = CachedCounterMeter(0.0)
    for step in range(700):
        meter.measure_rates(np.uint64([0, 1500 * (step // 200)]), step / 10)
    assert meter.cache_period_s == 0


REGULAR_BURSTS_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a device's only traffic looks like a longer cache"
)


@pytest.mark.parametrize(
    ("declared_period_s", "earlier_gigabits", "other_gbps"),
    [
        (3.0, 1e-5, 0),
        (3.0, 1e-5, 10),
        (0.0, 1e-5, 0),
        (0.0, 1e-5, 10),
        (3.0, 30, 10),
        pytest.param(3.0, 30, 0, marks=REGULAR_BURSTS_BUG),
    ],
)
def test_earlier_pauses_prolong_no_rate(declared_period_s, earlier_gigabits, other_gbps):
    def count_gigabits(time_s):
        counted_s = (time_s + 0.05) // 3 * 3
        transfer_gigabits = 50 * np.clip(counted_s - 102, 0, 6)
        earlier_count = min(counted_s // 21, 4)
        return np.array(
            [other_gbps * counted_s, earlier_gigabits * earlier_count + transfer_gigabits]
        )

    time_s, rate_gbps = list_rates(count_gigabits, declared_period_s, 0.1, 130)
    is_period_known = declared_period_s or other_gbps
    is_running = (time_s > (105.6 if is_period_known else 108.6)) & (time_s < 111)
    assert rate_gbps[is_running, 1] == pytest.approx(50, rel=0.06)
    assert not rate_gbps[time_s > 115, 1].any()


@pytest.mark.parametrize("declared_period_s", [2.0, 5.0])
def test_a_cache_may_be_longer_than_the_declared_one(declared_period_s):
    time_s, rate_gbps = list_rates(
        lambda t: RATE_GBPS * date_counters(t, 10.0), declared_period_s, 0.1, 60
    )
    assert np.allclose(rate_gbps[time_s > 25], RATE_GBPS, rtol=0.06)
