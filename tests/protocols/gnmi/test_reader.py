"""The reader and the estimator against fake routers, on a virtual clock."""

import asyncio
import json
import math
from types import SimpleNamespace

import numpy as np
import pytest
from pygnmi.spec.v080 import gnmi_pb2

from geltrun.controller.estimator import Estimator
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.messages import StepReport
from geltrun.model.settings import ClusterSettings
from geltrun.protocols.gnmi import reader
from geltrun.protocols.gnmi.counter_samples import decode_sample
from geltrun.router.counter_refreshes import RefreshTracker
from tests.router.loopback_cluster import DEPLOYMENT, OFFERED_GBPS

GIGABIT = 125_000_000
EPOCH_S = 1.8e9
UPTIME_S = 1e5
RATES_GBPS = {2: 5, 3: 20}  # by target
EXPECTED_GBPS = list(RATES_GBPS.values())
CLOCK_UPDATE = {"path": reader.DEMANDS_REQUEST.path[1], "val": {"json_val": b"1"}}


def count_bytes(time_s):
    return {site: int(gbps * GIGABIT * (UPTIME_S + time_s)) for site, gbps in RATES_GBPS.items()}


def build_update(counters):
    entries = [{"site": site, "offered-octets": byte_count} for site, byte_count in counters]
    return {"val": {"json_val": json.dumps({"demand": entries}).encode()}}


def build_response(time_s, counters=None, updates=None, units_per_s=1e9, now_s=None):
    """``updates`` has one list per notification. ``now_s`` is later than dated counters."""
    updates = updates or [[build_update((counters or count_bytes(time_s)).items())]]
    timestamp = int((EPOCH_S + time_s) * units_per_s)
    notifications = [{"timestamp": timestamp, "update": each} for each in updates]
    if now_s is not None:
        timestamp = int((EPOCH_S + now_s) * units_per_s)
        notifications.append({"timestamp": timestamp, "update": [CLOCK_UPDATE]})
    return gnmi_pb2.GetResponse(notification=notifications)


@pytest.fixture(params=[10, 300], ids="every {} s".format)
def estimate_rates(request, monkeypatch):
    """Return a function that gives router 0's estimates, ``[read, target]``, over 1,800 s."""
    clock, generator = SimpleNamespace(now_s=0.0), np.random.default_rng(1)
    clock.read_time, clock.monotonic = lambda: EPOCH_S + clock.now_s, lambda: clock.now_s

    async def advance_clock(duration_s):
        clock.now_s += duration_s

    monkeypatch.setattr(reader, "time", clock)
    monkeypatch.setattr(reader, "node_clock", clock)
    monkeypatch.setattr(asyncio, "sleep", advance_clock)

    def build_channel(get_response):
        async def call_get(_, timeout):
            await advance_clock(generator.uniform(0.001, 0.003))
            response = get_response(clock.now_s)
            await advance_clock(generator.uniform(0.001, 0.003))
            return response

        channel = SimpleNamespace(get_state=lambda try_to_connect: None)
        channel.unary_unary = channel.stream_stream = lambda *_, **__: call_get
        return channel

    async def read_router(
        get_response, get_other_response=None, cache_s=0.0, restart_at_s=None, step=None
    ):
        channels = [
            build_channel(get_response),
            *[build_channel(get_other_response or get_response)] * 3,
        ]
        settings = ClusterSettings(epoch_s=EPOCH_S, gnmi_cache_s=cache_s)
        gnmi_reader = reader.GnmiReader(channels, settings)
        estimator, rows = Estimator(DEPLOYMENT.build_controller_config(0), 300.0), []
        for time_s in range(0, 1801, request.param):
            clock.now_s, cycle = float(time_s), time_s // 300
            if time_s == restart_at_s:
                gnmi_reader = reader.GnmiReader(channels, settings, previous=gnmi_reader)
                estimator = Estimator(DEPLOYMENT.build_controller_config(0), 300.0)
            if step and time_s == step.time_s:
                estimator.apply_steps(0, step.report, time_s)
            gnmi_reader.record_steps(*estimator.list_steps())
            for sample in await gnmi_reader.read(cycle, cycle, 60):
                estimator.update(sample)
            rows.append(estimator.compute_estimate(cycle).demands.to_dense(4)[0, 2:])
        return np.array(rows)

    return lambda *responders, **options: asyncio.run(read_router(*responders, **options))


def build_entry_update(site, byte_count):
    names = [{"name": "geltrun"}, {"name": "demands"}]
    path = {"elem": [*names, {"name": "demand", "key": {"site": str(site)}}]}
    content = json.dumps({"geltrun:offered-octets": str(byte_count)}).encode()
    return {"path": path, "val": {"json_ietf_val": content}}


def build_leaf_update(site, byte_count):
    path = {"elem": [*build_entry_update(site, 0)["path"]["elem"], {"name": "offered-octets"}]}
    return {"path": path, "val": {"uint_val": byte_count}}


SPLITS = {
    "one update": lambda items: [[build_update(items)]],
    "descending": lambda items: [[build_update(reversed(items))]],
    "two updates": lambda items: [[build_update([item]) for item in items]],
    "two notifications": lambda items: [[build_update([item])] for item in items],
    "list entries": lambda items: [[build_entry_update(*item) for item in items]],
    "leaves": lambda items: [[build_leaf_update(*item) for item in items]],
}


@pytest.mark.parametrize("split", SPLITS)
def test_any_split_of_a_response_gives_the_rates_from_the_first_read(estimate_rates, split, caplog):
    def get_response(time_s):
        return build_response(time_s, updates=SPLITS[split](count_bytes(time_s).items()))

    assert np.allclose(estimate_rates(get_response), EXPECTED_GBPS, 1e-4)
    assert not caplog.records


@pytest.mark.parametrize(
    ("units_per_s", "step_s"),
    [(0, 0), (1, 0), (1e3, 0), (1e6, 0), (1e9, 5), (1e9, -5), (1e9, 3600), (1e9, -3600)],
)
def test_a_wrong_router_clock_changes_no_rate(estimate_rates, units_per_s, step_s, caplog):
    def get_response(time_s):
        router_time_s = time_s + step_s * (time_s > 500)
        return build_response(router_time_s, count_bytes(time_s), units_per_s=units_per_s)

    assert np.allclose(estimate_rates(get_response), EXPECTED_GBPS, 0.01)
    assert "disagrees with the local clock" in caplog.text


@pytest.mark.parametrize("factor", [0, 0.5, 1.1, 1000])
@pytest.mark.parametrize("start_s", [0, 600])
@pytest.mark.parametrize("duration_s", [0.003, 0.3], ids=["one sample", "a whole burst"])
def test_a_stray_value_gives_no_wrong_rate(estimate_rates, factor, start_s, duration_s, caplog):
    def get_response(time_s):
        counters = count_bytes(time_s)
        if start_s <= time_s < start_s + duration_s:
            counters[3] = int(counters[3] * factor)
        return build_response(time_s, counters)

    rate_gbps = estimate_rates(get_response)[:, 1]
    is_forecast = (rate_gbps == OFFERED_GBPS) & (start_s == 0)
    assert np.allclose(rate_gbps[~is_forecast], 20, 0.01)
    assert not is_forecast[1:].any()
    assert "gNMI reads" in caplog.text or not (start_s and duration_s == 0.3)


def estimate_cached_rates(estimate_rates, cache_s, has_cache_timestamp, first_age_s, *others):
    """A cache without its timestamp is declared."""

    def get_response(time_s):
        cached_at_s = time_s - (time_s + first_age_s) % cache_s
        timestamp_s = cached_at_s if has_cache_timestamp else time_s
        return build_response(timestamp_s, count_bytes(cached_at_s), now_s=time_s)

    return estimate_rates(get_response, *others, cache_s=0 if has_cache_timestamp else cache_s)[
        :, 1
    ]


@pytest.mark.parametrize("cache_s", [3, 7, 9.7])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
def test_cached_counters_give_no_wrong_rate(estimate_rates, cache_s, has_cache_timestamp, caplog):
    def get_response(time_s):
        cached_at_s = time_s - (time_s - 0.3) % cache_s
        timestamp_s = cached_at_s if has_cache_timestamp else time_s
        return build_response(timestamp_s, count_bytes(cached_at_s), now_s=time_s)

    rate_gbps = estimate_rates(get_response)[:, 1]
    is_forecast = rate_gbps == OFFERED_GBPS
    assert np.allclose(rate_gbps[~is_forecast], 20, 0.05)
    assert not is_forecast[len(rate_gbps) // 3 :].any()
    assert ("--gnmi-cache-seconds" in caplog.text) != has_cache_timestamp


@pytest.mark.parametrize("cache_s", [3, 7, 9.7])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
def test_a_declared_cache_has_an_early_rate(estimate_rates, cache_s, has_cache_timestamp):
    rate_gbps = estimate_cached_rates(estimate_rates, cache_s, has_cache_timestamp, -0.3)
    settled_index = math.ceil(len(rate_gbps) / 9)  # after 200 s
    assert np.allclose(
        rate_gbps[rate_gbps != OFFERED_GBPS], 20, 0.05 if has_cache_timestamp else 0.2
    )
    assert np.allclose(rate_gbps[settled_index:], 20, 0.05)


@pytest.mark.parametrize(("old_gbps", "new_gbps"), [(0, 7), (2, 50), (50, 2), (7, 0)])
def test_a_real_change_of_rate_is_followed(estimate_rates, old_gbps, new_gbps):
    def get_response(time_s):
        gigabits = old_gbps * (UPTIME_S + min(time_s, 600.5)) + new_gbps * max(time_s - 600.5, 0)
        return build_response(time_s, count_bytes(time_s) | {2: int(gigabits * GIGABIT)})

    rate_gbps = estimate_rates(get_response)[:, 0]
    settled_index = len(rate_gbps) // 2 if new_gbps else -1
    # The estimator forecasts that a part of a step reverts.
    assert new_gbps / 1.5 <= rate_gbps[settled_index] <= new_gbps * 1.5


@pytest.mark.parametrize(
    "response",
    [
        *(
            build_response(0, updates=[[build_update(counters)]])
            for counters in (
                [(4, 7)],
                [(0, 7), (0, 8)],
                [(2**31 - 2, 7), (-5, 7)],
                [(0, -1)],
                [(0, 2**64)],
                [(0, "seven")],
            )
        ),
        build_response(0, updates=[[build_leaf_update(0, 1) | {"val": {}}]]),
        gnmi_pb2.GetResponse(),
        None,  # what gRPC returns for bytes that are not protobuf
    ],
)
def test_a_malformed_response_is_a_lost_read(estimate_rates, response, caplog):
    assert np.allclose(estimate_rates(lambda _: response), [0, OFFERED_GBPS])
    assert "lost 4 gNMI reads" in caplog.text


def test_a_new_demand_has_its_rate_at_its_first_read(estimate_rates):
    def get_response(time_s):
        counters = {3: count_bytes(time_s)[3]}
        if time_s < 5:
            earlier_times_s.append(time_s)
        else:
            counters[2] = int(5 * GIGABIT * (time_s - earlier_times_s[-1]))
        return build_response(time_s, counters)

    earlier_times_s = []  # of all four routers, so the last is a little after that of router 0
    assert np.allclose(estimate_rates(get_response)[:2], [[0, 20], [5, 20]], 5e-3)


def test_the_counters_of_classes_replace_the_total_of_their_site():
    update = build_leaf_update(2, 7)
    update["path"]["elem"].insert(-1, {"name": "class", "key": {"name": "bulk"}})
    sample = decode_sample(build_response(0, updates=[[build_leaf_update(2, 9), update]]), 4)
    assert (sample.key.tolist(), sample.byte_count.tolist()) == ([2 * 3 + 2], [7])


def test_a_baseline_still_gives_a_rate_after_a_lost_read(estimate_rates):
    rate_gbps = estimate_rates(lambda time_s: None if 0.4 < time_s < 5 else build_response(time_s))
    assert np.allclose(rate_gbps[1:], EXPECTED_GBPS)


@pytest.mark.parametrize("cache_s", [35, 60, 120, 280])
@pytest.mark.parametrize("first_age_s", [0.3, -20])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_long_lived_cache_is_not_idle(estimate_rates, cache_s, first_age_s, has_cache_timestamp):
    """Without its timestamp, a cache looks like an idle pair until it has changed once."""

    def get_response(time_s):
        cached_at_s = time_s - (time_s + first_age_s) % cache_s
        timestamp_s = cached_at_s if has_cache_timestamp else time_s
        return build_response(timestamp_s, count_bytes(cached_at_s), now_s=time_s)

    rate_gbps = estimate_rates(get_response)[:, 1]
    is_forecast = rate_gbps == OFFERED_GBPS
    is_unknown = (rate_gbps == 0) & (first_age_s > 0 and not has_cache_timestamp)
    assert np.allclose(rate_gbps[~is_forecast & ~is_unknown], 20, 0.05)
    assert not (is_forecast | is_unknown)[len(rate_gbps) // 2 :].any()


@pytest.mark.parametrize("cache_s", [35, 60, 120, 280])
@pytest.mark.parametrize("first_age_s", [0.3, -20])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_long_lived_declared_cache_is_never_idle(
    estimate_rates, cache_s, first_age_s, has_cache_timestamp
):
    rate_gbps = estimate_cached_rates(estimate_rates, cache_s, has_cache_timestamp, first_age_s)
    is_forecast = rate_gbps == OFFERED_GBPS
    assert np.allclose(rate_gbps[~is_forecast], 20, 0.05 if has_cache_timestamp else 0.2)
    assert np.allclose(rate_gbps[len(rate_gbps) // 2 :], 20, 0.05)


def test_a_router_without_counters_loses_its_forecast(estimate_rates):
    rate_gbps = estimate_rates(lambda time_s: build_response(time_s, {2: 0, 3: 0}))
    assert rate_gbps[0].any() and not rate_gbps[-1].any()


def test_a_counter_for_an_added_site_leaves_the_others_measured(estimate_rates):
    rate_gbps = estimate_rates(lambda time_s: build_response(time_s, count_bytes(time_s) | {4: 7}))
    assert np.allclose(rate_gbps, EXPECTED_GBPS, 1e-4)


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cache_without_timestamps_is_not_idle_before_its_first_change(estimate_rates):
    rate_gbps = estimate_rates(lambda t: build_response(t, count_bytes(t // 120 * 120)))
    assert rate_gbps[:, 1].all()


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cached_counter_is_measured_within_200_s(estimate_rates):
    rate_gbps = estimate_rates(lambda t: build_response(t, count_bytes(t // 5 * 5)), cache_s=5)
    assert np.allclose(rate_gbps[3:, 1], 20, 0.05)


@pytest.mark.parametrize("stop_s", [599.99, 600.01])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_live_counter_that_stops_loses_its_estimate_at_the_next_read(estimate_rates, stop_s):
    rate_gbps = estimate_rates(lambda t: build_response(t, count_bytes(min(t, stop_s))))[:, 1]
    assert np.allclose(rate_gbps[:61], 20, 0.01)
    assert rate_gbps[61:].max() < 0.1


@pytest.mark.parametrize("cache_s", [3, 7, 9.7])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_router_that_starts_to_cache_regains_its_rates(estimate_rates, cache_s):
    def get_response(time_s):
        age_s = (time_s - 600.5) % cache_s if time_s > 600.5 else 0
        return build_response(time_s, count_bytes(time_s - age_s))

    rate_gbps = estimate_rates(get_response)[:, 1]
    assert np.count_nonzero(rate_gbps < 9) <= 1  # At first, it looks like a stop.
    assert np.allclose(rate_gbps[81:], 20, 0.05)


def test_a_read_that_no_router_answers_is_no_telemetry():
    async def call_get(_, timeout):
        return None

    channel = SimpleNamespace(get_state=lambda try_to_connect: None)
    channel.unary_unary = channel.stream_stream = lambda *_, **__: call_get
    gnmi_reader = reader.GnmiReader([channel] * 4, ClusterSettings(), max_timeout_s=0.0)
    assert asyncio.run(gnmi_reader.read(0, 0, 60)) == []


@pytest.mark.parametrize("cache_s", [3, 7, 9.7])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cached_counter_has_its_rate_after_one_window(estimate_rates, cache_s):
    def get_response(time_s):
        return build_response(time_s, count_bytes(time_s - (time_s - 0.3) % cache_s))

    assert np.allclose(estimate_rates(get_response)[22:], EXPECTED_GBPS, 0.05)


@pytest.mark.parametrize("cache_s", [12, 15, 25, 60, 120])
@pytest.mark.parametrize("start_s", [600.5, 607])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_new_cache_looks_like_a_stop_for_one_lifetime_only(estimate_rates, cache_s, start_s):
    def get_response(time_s):
        age_s = (time_s - start_s) % cache_s if time_s > start_s else 0
        return build_response(time_s, count_bytes(time_s - age_s))

    rate_gbps = estimate_rates(get_response)[:, 1]
    assert np.count_nonzero(rate_gbps < 9) <= np.ceil(cache_s / 10)
    assert np.allclose(rate_gbps[150:], 20, 0.05)


@pytest.mark.parametrize("cache_s", [12, 15, 25, 60, 120])
@pytest.mark.parametrize("start_s", [600.5, 607])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_new_declared_cache_never_looks_like_a_stop(estimate_rates, cache_s, start_s):
    def get_response(time_s):
        age_s = (time_s - start_s) % cache_s if time_s > start_s else 0
        return build_response(time_s, count_bytes(time_s - age_s))

    rate_gbps = estimate_rates(get_response, cache_s=cache_s)[:, 1]
    assert rate_gbps.min() > 9
    assert np.allclose(rate_gbps[150:], 20, 0.05)


@pytest.mark.parametrize("probe_interval_s", [20, 60])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_probe_does_not_restore_a_stopped_rate(estimate_rates, probe_interval_s):
    def get_response(time_s):
        probe_s = 1e-6 * ((time_s + 5) // probe_interval_s)
        return build_response(time_s, count_bytes(min(time_s, 609) + probe_s))

    assert estimate_rates(get_response)[64:, 1].max() < 1.5


@pytest.mark.parametrize("idle_byte_count", [0, 10**12], ids=["no counter", "unchanged counter"])
def test_an_idle_pair_beside_a_live_counter_never_has_its_forecast(estimate_rates, idle_byte_count):
    rate_gbps = estimate_rates(lambda t: build_response(t, count_bytes(t) | {3: idle_byte_count}))
    assert np.allclose(rate_gbps, [5, 0], 1e-4)


@pytest.mark.parametrize("idle_byte_count", [0, 10**12], ids=["no counter", "unchanged counter"])
def test_an_idle_router_beside_live_ones_never_has_its_forecast(estimate_rates, idle_byte_count):
    rate_gbps = estimate_rates(lambda t: build_response(t, {3: idle_byte_count}), build_response)
    assert not rate_gbps.any()


@pytest.mark.parametrize("cache_s", [3, 7, 9.7, 60])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cache_beside_live_routers_looks_idle_for_one_lifetime_only(
    estimate_rates, cache_s, has_cache_timestamp
):
    def get_response(time_s):
        cached_at_s = time_s // cache_s * cache_s
        timestamp_s = cached_at_s if has_cache_timestamp else time_s
        return build_response(timestamp_s, count_bytes(cached_at_s), now_s=time_s)

    rate_gbps = estimate_rates(get_response, build_response)[:, 1]
    assert np.count_nonzero(rate_gbps < 9) <= (0 if has_cache_timestamp else np.ceil(cache_s / 10))
    assert np.allclose(rate_gbps[90:], 20, 0.05)


@pytest.mark.parametrize("cache_s", [3, 7, 9.7, 60])
@pytest.mark.parametrize("has_cache_timestamp", [False, True])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_declared_cache_beside_live_routers_never_looks_idle(
    estimate_rates, cache_s, has_cache_timestamp
):
    options = cache_s, has_cache_timestamp, 0, build_response
    rate_gbps = estimate_cached_rates(estimate_rates, *options)
    assert rate_gbps.min() > 9
    assert np.allclose(rate_gbps[90:], 20, 0.05)


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_short_cache_beside_live_routers_never_looks_idle(estimate_rates):
    rate_gbps = estimate_rates(
        lambda t: build_response(t, count_bytes(t // 7 * 7)), build_response, cache_s=7
    )
    assert rate_gbps[:, 1].min() >= 9


@pytest.mark.parametrize("cache_s", [35, 60, 280, 300])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_an_unchanged_counter_is_idle_only_after_its_cache_has_changed(estimate_rates, cache_s):
    def get_response(time_s):
        return build_response(time_s, count_bytes(time_s // cache_s * cache_s) | idle_counters)

    idle_counters = {}
    assert estimate_rates(get_response)[:, 1].min() >= 19
    idle_counters = {3: 10**12}
    assert not estimate_rates(get_response)[cache_s // 10 + 1 :, 1].any()


@pytest.mark.parametrize("cache_s", [35, 60, 280, 300])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_an_unchanged_counter_is_idle_only_after_its_cache_period(estimate_rates, cache_s):
    def get_response(time_s):
        return build_response(time_s, count_bytes(time_s // cache_s * cache_s) | idle_counters)

    idle_counters = {}
    assert estimate_rates(get_response, cache_s=cache_s)[:, 1].min() >= 19
    idle_counters = {3: 10**12}
    assert not estimate_rates(get_response, cache_s=cache_s)[max(cache_s, 50) // 10 + 1 :, 1].any()


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_an_idle_network_loses_its_forecast_after_the_longest_cache(estimate_rates):
    assert not estimate_rates(lambda t: build_response(t, count_bytes(0)))[31:].any()


@pytest.mark.parametrize("has_traffic", [False, True])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_the_first_traffic_of_an_idle_network_is_measured_at_once(estimate_rates, has_traffic):
    def get_response(time_s, is_active=True):
        return build_response(time_s, count_bytes(is_active * max(time_s - 100.1, 0)))

    rate_gbps = estimate_rates(lambda time_s: get_response(time_s, has_traffic), get_response)
    assert np.allclose(rate_gbps[11:, 1], 20 * has_traffic, 0.05)


def build_cached_response(time_s, cache_s, get_counters=count_bytes, offset_s=0, units_per_s=1e9):
    cached_at_s = time_s - (time_s - 0.3) % cache_s
    counters = get_counters(cached_at_s)
    return build_response(cached_at_s + offset_s, counters, None, units_per_s, time_s + offset_s)


@pytest.mark.parametrize("cache_s", [1, 3, 5, 7, 9.7, 10, 30, 60])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cache_with_timestamps_is_measured_after_two_steps(estimate_rates, cache_s):
    rate_gbps = estimate_rates(lambda time_s: build_cached_response(time_s, cache_s))
    assert np.allclose(rate_gbps[int(2 * max(cache_s, 10) // 10) + 1 :], EXPECTED_GBPS, 0.05)


@pytest.mark.parametrize(
    "get_response",
    [
        *(
            lambda t, step_s=step_s: build_cached_response(t, 7, offset_s=step_s * (t > 15))
            for step_s in (-3600, -5, -0.5, 0.5, 5, 3600)
        ),
        *(
            lambda t, units=units: build_cached_response(t, 7, units_per_s=units)
            for units in (0, 1, 1e3, 1e6)
        ),
        *(
            lambda t, stray_s=stray_s: build_cached_response(
                t, 7, lambda cached_at_s: count_bytes(cached_at_s + stray_s * (15 < t < 25))
            )
            for stray_s in (-UPTIME_S, -1000, 1000)
        ),
    ],
)
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_cache_with_wrong_timestamps_or_values_gives_no_wrong_rate(estimate_rates, get_response):
    rate_gbps = estimate_rates(get_response)[:, 1]
    assert np.allclose(rate_gbps[rate_gbps != OFFERED_GBPS], 20, 0.05)
    assert OFFERED_GBPS not in rate_gbps[45:]


@pytest.mark.parametrize("stray_s", [-3, 3])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_plausible_wrong_value_has_a_small_and_brief_effect(estimate_rates, stray_s):
    def get_counters(time_s):
        return count_bytes(time_s + stray_s * (15 < time_s < 25))

    rate_gbps = estimate_rates(lambda t: build_cached_response(t, 7, get_counters))[:, 1]
    assert np.allclose(rate_gbps, 20, 0.15)
    assert np.allclose(rate_gbps[7:], 20, 0.05)


@pytest.mark.parametrize("cache_s", [3, 7, 8, 9.7, 35])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_rounded_timestamp_is_not_that_of_the_cache(estimate_rates, cache_s):
    def get_response(time_s):
        return build_response(int(time_s), count_bytes(time_s - (time_s - 0.3) % cache_s))

    rate_gbps = estimate_rates(get_response)[:, 1]
    assert np.allclose(rate_gbps[rate_gbps != OFFERED_GBPS], 20, 0.05)


@pytest.mark.parametrize("units_per_s", [0, 1, 1e3, 1e6])
@pytest.mark.parametrize("cache_s", [3, 7, 8, 9.7, 35])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_declared_cache_needs_no_valid_timestamp(estimate_rates, cache_s, units_per_s):
    def get_response(time_s):
        return build_cached_response(time_s, cache_s, units_per_s=units_per_s)

    assert np.allclose(estimate_rates(get_response, cache_s=cache_s)[22:, 1], 20, 0.05)


def build_driver_responder(get_counters, end_s=700):
    """Respond like a router that polls its driver's ``get_counters(time_s)`` every 50 ms."""
    refreshes, polls = RefreshTracker(), SimpleNamespace(next_index=-1200)

    def poll_driver(time_s):
        return refreshes.update(np.array(list(get_counters(time_s).values())), time_s)

    def get_response(time_s):
        if time_s >= end_s:
            return None
        while (poll_s := 0.050137 * polls.next_index) < time_s:
            poll_driver(poll_s)
            polls.next_index += 1
        response = build_response(time_s, updates=[[CLOCK_UPDATE]])
        counters = get_counters(time_s).items()
        for counted_at_s, (site, count) in zip(poll_driver(time_s), counters, strict=True):
            response.MergeFrom(build_response(counted_at_s, {site: count}))
        return response

    return get_response


@pytest.mark.parametrize(("cache_s", "read_count"), [(0.1, 2), (0.5003, 2), (2, 3), (7, 4)])
@pytest.mark.parametrize("factor", [0, 0.6, 1.7, 5])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_step_is_followed_behind_a_drivers_cache(estimate_rates, cache_s, read_count, factor):
    def get_counters(time_s):
        time_s = time_s // cache_s * cache_s
        stepped = count_bytes(time_s + (factor - 1) * max(time_s - 343, 0))
        return count_bytes(time_s) | {3: stepped[3]}

    rate_gbps = estimate_rates(build_driver_responder(get_counters))[:, 1]
    assert np.allclose(rate_gbps[3:35], 20, 0.05)
    assert np.allclose(rate_gbps[35 + read_count : 70], 20 * factor, 0.15)


@pytest.mark.parametrize("cache_s", [7, 25])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_driver_may_refresh_its_counters_in_turn(estimate_rates, cache_s):
    def get_counters(time_s):
        return {s: count_bytes(time_s - (time_s + 3 * s) % cache_s)[s] for s in RATES_GBPS}

    rate_gbps = estimate_rates(build_driver_responder(get_counters))[:70, 1]
    assert np.allclose(rate_gbps[rate_gbps != OFFERED_GBPS], 20, 0.05)
    assert OFFERED_GBPS not in rate_gbps[3:]


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_all_counters_behind_a_drivers_cache_may_stop_and_resume(estimate_rates):
    def get_counters(time_s):
        return count_bytes((min(time_s, 343) + max(time_s - 503, 0)) // 0.5 * 0.5)

    rate_gbps = estimate_rates(build_driver_responder(get_counters))[:, 1]
    assert not rate_gbps[39:51].any()
    assert np.allclose(rate_gbps[54:70], 20, 0.15)


@pytest.mark.parametrize("cache_s", [3, 4, 7, 11])
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_ramp_is_followed_behind_a_drivers_cache(estimate_rates, cache_s):
    def get_counters(time_s):
        time_s = time_s // cache_s * cache_s
        return count_bytes(min(time_s, 100) + 100 * np.expm1(np.clip(time_s / 100 - 1, 0, 2)))

    rate_gbps = estimate_rates(build_driver_responder(get_counters))[10:30, 1]
    assert np.allclose(rate_gbps, 20 * np.exp(np.arange(20) / 10), 0.3)


@pytest.mark.parametrize(
    ("update_s", "cache_s", "tolerance"),
    [(3, 0, 0.05), (4, 0, 0.05), (7, 0, 0.1), (3, 5, 0.05), (4, 5, 0.05), (7, 5, 0.05)],
)
@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_a_driver_may_poll_a_device_that_caches(estimate_rates, update_s, cache_s, tolerance):
    get_response = build_driver_responder(lambda t: count_bytes(t // 5 * 5 // update_s * update_s))
    rate_gbps = estimate_rates(get_response, cache_s=cache_s)[22:70, 1]
    assert np.allclose(rate_gbps, 20, tolerance)
    assert rate_gbps.mean() == pytest.approx(20, 0.05)


@pytest.mark.parametrize("estimate_rates", [10], indirect=True)
def test_steps_every_minute_are_followed_behind_a_drivers_cache(estimate_rates):
    def get_counters(time_s):
        period_count, offset_s = divmod(time_s // 0.5 * 0.5 - 3, 120)
        return count_bytes(150 * period_count + offset_s + min(offset_s, 60) / 2)

    rate_gbps = estimate_rates(build_driver_responder(get_counters))[12:60, 1].reshape(-1, 12)
    assert np.allclose(rate_gbps[:, 3:7], 30, 0.1)
    assert np.allclose(rate_gbps[:, 9:], 20, 0.1)


@pytest.mark.parametrize("is_dated", [False, True])
def test_a_new_core_keeps_the_rates_of_cached_counters(estimate_rates, is_dated):
    def get_response(time_s):
        counted_at_s = (time_s + 13) // 30 * 30 - 13
        if is_dated:
            return build_response(counted_at_s, now_s=time_s)
        return build_response(time_s, count_bytes(counted_at_s))

    rates = estimate_rates(get_response, cache_s=30.0 * (not is_dated), restart_at_s=900)
    assert np.allclose(rates[len(rates) // 2 :], EXPECTED_GBPS, 0.12)


def test_cached_counters_do_not_undo_a_step_that_the_estimator_knows(estimate_rates):
    def get_response(time_s):
        counters = count_bytes(time_s)
        counters[3] += int(40 * GIGABIT * max(time_s - 899, 0))
        return build_response(time_s, counters)

    report = StepReport(900, ((3 * CLASS_COUNT + TrafficClass.DEFAULT, 60.0),))
    rates = estimate_rates(
        get_response, cache_s=30.0, step=SimpleNamespace(time_s=900, report=report)
    )
    assert np.allclose(rates[len(rates) // 2 :, 1], 60, 0.05)
