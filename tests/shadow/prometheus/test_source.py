"""The history of a network's traffic, and routers with late clocks."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.errors import InputError, RunError
from geltrun.shadow.prometheus.source import TrafficSource
from tests.shadow.prometheus.test_matrix import MAPPING, build_series, count_bytes

REVERSE = {"from": "B", "to": "A"}


def build_source(respond, read_time=time.time):
    """``respond(times_s, age_s)`` returns a query's series and warnings."""

    async def fetch_series(window_s, time_s):
        end_s = int(read_time() if time_s is None else time_s)
        series, warnings = respond(range(end_s - int(window_s) + 1, end_s + 1), read_time() - end_s)
        return [member for member in series if member.values], warnings

    return TrafficSource(SimpleNamespace(fetch_series=fetch_series, selector="m"), MAPPING, 1)


def fetch_history(respond_when_old):
    """Rows are 100 s apart. ``respond_when_old(series, age_s)`` serves those of over 1,000 s."""

    def respond(times_s, age_s):
        series = [
            build_series(times_s=times_s),
            build_series(lambda time_s: count_bytes(time_s, 7), times_s, **REVERSE),
        ]
        return respond_when_old(series, age_s) if age_s > 1050 else (series, [])

    source = build_source(respond)
    return asyncio.run(source.fetch_history(asyncio.run(source.measure_traffic()), 4800))


def test_the_history_omits_outages_and_fills_missing_pairs(caplog):
    history = fetch_history(lambda series, age_s: (series[:1] * (age_s < 2050), []))
    np.testing.assert_allclose(history.rate_gbps, [[40, 7]] * 21, rtol=1e-5)
    assert "omitting 27 of the history's matrices" in caplog.text


@pytest.mark.parametrize(("series_count", "row_count"), [(0, 11), (1, 11), (2, 48)])
def test_the_history_reports_partial_results(series_count, row_count, caplog):
    history = fetch_history(lambda series, _: (series[:series_count], ["store is down"]))
    assert history.row_count == row_count
    assert caplog.text.count("the result is partial: 'store is down'") == 1


def build_failure(error, max_age_s=np.inf):
    def respond(series, age_s):
        if age_s < max_age_s:
            raise error
        return series, []

    return respond


def test_the_history_does_not_hide_a_refused_query():
    with pytest.raises(InputError, match="beyond the retention"):
        fetch_history(build_failure(InputError("beyond the retention"), 1150))


def test_the_history_reports_a_few_failed_queries_and_stops_after_more(caplog):
    assert fetch_history(build_failure(RunError("status 503"), 1250)).row_count == 46
    assert "omitting 2 of the history's matrices: status 503" in caplog.text
    with pytest.raises(RunError, match="status 503; pass a shorter --history-hours"):
        fetch_history(build_failure(RunError("status 503")))


def poll_late_router(delay_s, first_sample_s=0, other_delay_s=0):
    def respond(times_s, _):
        late_times_s = [t for t in times_s if first_sample_s <= t + delay_s <= now_s]
        other_times_s = [t for t in times_s if t + other_delay_s <= now_s]
        return [
            build_series(times_s=late_times_s),
            build_series(times_s=other_times_s, **REVERSE),
        ], []

    source, results = build_source(respond, lambda: now_s), []
    for time_s in range(1000, 1080):
        now_s = time_s
        results.append(asyncio.run(source.measure_traffic()))
    return results


@pytest.mark.parametrize("delay_s", [1, 3, 9, 11, 12, 14, 40])
def test_a_router_with_a_late_clock_counts_from_the_second_poll(delay_s):
    first, *results = poll_late_router(delay_s)
    assert first.rate_gbps[0, 1] == pytest.approx(40) or "clock is late" in first.warnings[0]
    assert [result.rate_gbps[0, 1] for result in results] == pytest.approx([40] * 79)
    assert not any(result.held_gbps.any() for result in results)


def test_a_router_with_a_late_clock_may_appear_later():
    results = poll_late_router(20, first_sample_s=1010)
    assert [result.rate_gbps[0, 1] for result in results[30:]] == pytest.approx([40] * 50)


def test_a_site_whose_clock_is_later_than_the_long_window_is_named():
    assert "no series of the last 48 s is from 'A'" in poll_late_router(100)[0].warnings[0]
