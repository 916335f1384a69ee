"""Bounding the baselines in a cycle's short states gives the verdict that solving all does."""

import pytest

from geltrun.lab.evaluation import baselines
from geltrun.model.scenario import Fault, FaultKind
from tests.recorded_runs import TOPOLOGY, RecordedRun, build_table

TWO_PATHS = build_table(90, (0, 2, 3), (0, 3), weights=[5, 4])


@pytest.mark.parametrize("has_statistics", [True, False])
@pytest.mark.parametrize("state_count", [1, 2])
@pytest.mark.parametrize(
    ("rate_gbps", "tables", "killed_slices", "expected_status"),
    [
        ([90, 40], [TWO_PATHS, 40], [], "held"),
        ([90, 40], [TWO_PATHS, 0], [], "violated"),
        ([90, 40], [TWO_PATHS, 0], [1], "held"),
        ([20, 200], [build_table(14, (0, 3)), 50], [1], "violated"),
    ],
)
def test_the_throughput_verdict_does_not_depend_on_the_number_of_solved_states(
    tmp_path,
    monkeypatch,
    rate_gbps,
    tables,
    killed_slices,
    expected_status,
    state_count,
    has_statistics,
):
    """In the shorter state, s0 has only its direct link of 40 Gbps."""
    monkeypatch.setattr(baselines, "MAX_CAPACITY_STATE_COUNT", state_count)
    failure = Fault(FaultKind.LINK_DOWN, 0, 0, offset_s=60)
    run = RecordedRun(tmp_path, [rate_gbps], faults=(failure,))
    run.deployment.share[:, TOPOLOGY.find_arc("s0", "s3")] = 1, 0
    for router, table in enumerate(tables):
        run.install_plan(router, 0, table)
        run.log_estimate(router, 0, rate_gbps)
    for slice_index in killed_slices:
        run.log_fault(FaultKind.CONTROLLER_KILL, slice_index, 1)
    report = run.compute_report(has_statistics=has_statistics)
    assert report.promises["throughput"].status == expected_status
