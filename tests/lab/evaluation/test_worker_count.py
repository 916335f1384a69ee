from types import SimpleNamespace

import joblib
import psutil
import pytest

from geltrun.lab.evaluation import report
from geltrun.lab.evaluation.report import choose_worker_count
from tests.recorded_runs import RecordedRun


@pytest.mark.parametrize(("free_gib", "expected_count"), [(30, 5), (6, 3), (1, 1)])
def test_the_workers_fit_the_free_memory(monkeypatch, free_gib, expected_count):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=free_gib << 30))
    monkeypatch.setattr(joblib, "cpu_count", lambda: 8)

    assert choose_worker_count(250_000, 5) == expected_count


@pytest.mark.parametrize(("log_mib", "expected_count"), [(0, 1), (13, 3), (100, 4)])
def test_verify_has_workers_for_the_long_logs_of_a_small_network(
    tmp_path, monkeypatch, log_mib, expected_count
):
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=30 << 30))
    monkeypatch.setattr(joblib, "cpu_count", lambda: 4)
    run = RecordedRun(tmp_path, [[20, 20]] * 5)
    run.compute_report(has_baselines=False)
    with (run.directory.log_directory / "router-0.events.1").open("wb") as file:
        file.truncate(log_mib << 20)
    options = report.EvaluationOptions(has_statistics=False)
    evaluation = report._build_evaluation(run.directory, options, 5, tmp_path)
    assert evaluation.worker_count == expected_count
