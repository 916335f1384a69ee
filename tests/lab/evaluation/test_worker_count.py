from types import SimpleNamespace

import joblib
import psutil
import pytest

from geltrun.lab.evaluation.report import choose_worker_count


@pytest.mark.parametrize(("log_bytes", "expected_count"), [(100 << 20, 5), (6500 << 20, 3)])
def test_large_logs_reduce_the_worker_count(monkeypatch, log_bytes, expected_count):
    # A worker needs 8.8 GiB for one of five cycles in 6.4 GiB of logs, so three fit in 30 GiB.
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=30 << 30))
    monkeypatch.setattr(joblib, "cpu_count", lambda: 8)

    assert choose_worker_count(250_000, 5, log_bytes) == expected_count
