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


def test_short_states_share_a_bound_that_is_at_least_their_optimum(tmp_path, monkeypatch):
    """The links of s0 fail in turn, for 20 ms each."""
    failures = tuple(
        Fault(FaultKind.LINK_DOWN, link, 0, 0, offset_s=start_s, end_offset_s=start_s + 0.02)
        for index, link in enumerate([0, 2, 3, 4] * 10)
        for start_s in [60 + 0.02 * index]
    )
    run = RecordedRun(tmp_path, [[90, 40]], faults=failures)
    for router, table in enumerate([TWO_PATHS, 40]):
        run.install_plan(router, 0, table)
        run.log_estimate(router, 0, [90, 40])
    [solved] = run.compute_report().cycles
    monkeypatch.setattr(baselines, "MAX_CAPACITY_STATE_COUNT", 1)
    [bounded] = run.compute_report().cycles
    assert bounded.delivered_gbps == solved.delivered_gbps
    assert solved.optimum_gbps < bounded.optimum_gbps <= bounded.offered_gbps * (1 + 1e-9)


def test_segments_share_a_bound_only_within_the_interval_and_with_equal_connectivity():
    boundary_s = [0, 1, 2, 3, 4, 5, 6, 7, 20]
    is_solved, connectivity = [False] * 4 + [True] + [False] * 3, "aaaaaabb"
    groups = baselines._group_segments(boundary_s, is_solved, connectivity, max_s=3)
    assert groups == [range(3)] * 3 + [range(each, each + 1) for each in range(3, 8)]


def test_the_states_with_the_largest_loss_are_solved_first(tmp_path, monkeypatch):
    """Only the shortest state, in which s0 has no path in its plan, loses traffic."""
    monkeypatch.setattr(baselines, "MAX_CAPACITY_STATE_COUNT", 1)
    solve_segment, calls = baselines.Baselines._solve_segment, []
    monkeypatch.setattr(
        baselines.Baselines, "_solve_segment", lambda *a: calls.append(a) or solve_segment(*a)
    )
    outages = (1, 0, 20), (2, 20, 40), (3, 40, 60), (4, 60, 70)
    failures = tuple(
        Fault(FaultKind.LINK_DOWN, link, 0, 0, offset_s=start_s, end_offset_s=end_s)
        for link, start_s, end_s in outages
    )
    run = RecordedRun(tmp_path, [[15, 0]], faults=failures)
    run.install_plan(0, 0, build_table(15, (0, 3)))
    run.log_estimate(0, 0, [15, 0])
    report = run.compute_report(has_statistics=False)
    assert (report.promises["throughput"].status, len(calls)) == ("violated", 2)
