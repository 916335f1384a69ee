from types import SimpleNamespace

import joblib
import psutil
import pytest

from geltrun.lab.evaluation.report import choose_worker_count


@pytest.mark.parametrize(("free_gib", "expected_count"), [(30, 5), (6, 3), (1, 1)])
def test_the_workers_fit_the_free_memory(monkeypatch, free_gib, expected_count):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=free_gib << 30))
    monkeypatch.setattr(joblib, "cpu_count", lambda: 8)

    assert choose_worker_count(250_000, 5) == expected_count
