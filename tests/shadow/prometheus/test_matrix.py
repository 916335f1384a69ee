import asyncio
import math
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread
from types import SimpleNamespace

import numpy as np
import pytest

from geltrun.model.errors import RunError
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.client import CounterQuery, Series
from geltrun.shadow.prometheus.matrix import LabelMapping, compute_rate, measure_matrix
from geltrun.shadow.prometheus.source import TrafficSource

MAPPING = LabelMapping("from", "to", None, 2, {"A": 0, "B": 1}, {})


def build_series(gigabits, start_s=0, source="A", target="B"):
    samples = [(time_s, each * BYTES_PER_GIGABIT) for time_s, each in enumerate(gigabits, start_s)]
    return Series({"from": source, "to": target}, samples)


@pytest.mark.parametrize("index", range(5))
@pytest.mark.parametrize("stray_value", [0, -5, math.nan, math.inf])
def test_a_stray_sample_never_changes_a_rate(index, stray_value):
    gigabits = [100, 110, 120, 130, 140, 150, 160]
    gigabits[-1 - index] = stray_value
    assert compute_rate(build_series(gigabits).values, span_s=3) == pytest.approx(10)


@pytest.mark.parametrize(
    ("gigabits", "expected_gbps"),
    [
        ([100, 110, 120, 3, 13], 10),  # a reset
        ([100, 110, 120, 1e9, 140], 10),
        ([100, 110, 120, 150, 180], 30),  # only the span counts
        ([0, 0, 0], 0),
        ([100], math.nan),
        ([100, 3], math.nan),
    ],
)
def test_rates(gigabits, expected_gbps):
    rate_gbps = compute_rate(build_series(gigabits).values, span_s=2)
    assert rate_gbps == pytest.approx(expected_gbps, nan_ok=True)


@pytest.mark.parametrize(("second_start_s", "expected_gbps"), [(1, 17), (3, 7)])
def test_series_of_a_pair_sum_unless_one_replaces_the_other(second_start_s, expected_gbps):
    series = [build_series([10, 20, 30]), build_series([40, 47], second_start_s)]
    assert measure_matrix(series, MAPPING, 1).rate_gbps[0, 1] == pytest.approx(expected_gbps)


def test_the_history_omits_outages_and_fills_missing_pairs():
    async def fetch_series(window_s, time_s):
        return responses.pop(0) if responses else []

    responses = [[build_series([1, 3]), build_series([1, 8], 0, "B", "A")]]
    source = TrafficSource(SimpleNamespace(fetch_series=fetch_series), MAPPING, 1)
    latest = measure_matrix([build_series([1, 5])], MAPPING, 1)
    history = asyncio.run(source.fetch_history(latest, 3600))
    np.testing.assert_allclose(history.rate_gbps, [[2, 7], [4, 7]])


def test_a_token_is_sent_and_follows_no_redirect(tmp_path):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            headers.append(self.headers["Authorization"])
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(307)
            self.send_header("Location", "/other")
            self.end_headers()

    headers = []
    (tmp_path / "token").write_text("Bearer abc\n")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.handle_request, daemon=True).start()
        query = CounterQuery(f"http://127.0.0.1:{server.server_port}", "m", str(tmp_path / "token"))
        with pytest.raises(RunError, match="status 307"):
            asyncio.run(query.fetch_series(1))
    assert headers == ["Bearer abc"]
