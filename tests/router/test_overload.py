"""What a router does when it is short of CPU time."""

import numpy as np
import pytest
from msgspec import structs

from checking.share_exploration import CONFIGS, TIMING
from geltrun.lab.dataplane.pacing import MAX_BACKOFF_STEPS, StepPacer
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import RelayUpdate
from geltrun.router.overload import MAX_OVERLOAD_RATIO, OverloadDetector
from geltrun.router.pauses import PauseDetector
from geltrun.router.shares.grants import _LEASE_END, _LOAN_END, HeldGrants
from tests.router.shares.test_reactions import LOAN_AT_S, start_loan


class ProbedThread:
    def __init__(self):
        self.detector, self.time_s, self.cpu_s = OverloadDetector(), 0.0, 0.0

    def run_for(self, duration_s, wait_s=0.0, run_s=0.0):
        """Each timer is late by ``wait_s`` without a CPU and ``run_s`` with one."""
        end_s, states = self.time_s + duration_s, []
        while self.time_s < end_s:
            self.time_s += self.detector.record_wakeup(self.time_s, self.cpu_s) + wait_s + run_s
            self.cpu_s += run_s
            states.append(self.detector.is_overloaded)
        return states


def set_overloaded(ring, is_overloaded):
    for router in ring.cluster.routers.values():
        router.sequencer.is_overloaded = is_overloaded


@pytest.mark.parametrize("wait_s", [0.2, 1.0])
def test_late_timers_are_an_overload_that_ends_within_15_seconds(wait_s):
    thread = ProbedThread()
    assert thread.run_for(7, wait_s)[-1]
    assert all(thread.run_for(600, wait_s))
    assert all(thread.run_for(8))
    assert not thread.run_for(6)[-1]


def test_one_stall_is_no_overload():
    thread = ProbedThread()
    assert not any(thread.run_for(1, wait_s=30.0) + thread.run_for(10))


def test_the_own_computations_of_a_router_are_no_overload():
    assert not any(ProbedThread().run_for(60, run_s=0.4))


@pytest.mark.parametrize(("cpu_s", "expected"), [(0.0, True), (0.05, False)])
def test_a_stall_is_a_pause_unless_the_thread_has_run(cpu_s, expected):
    detector = PauseDetector()
    detector.detect_pause(0.0, 0.0)
    assert detector.detect_pause(5.0, cpu_s) == expected


def test_overloaded_routers_keep_their_loans_without_a_lapse():
    ring = start_loan()
    set_overloaded(ring, True)
    for time_s in range(int(LOAN_AT_S) + 1, 190):
        ring.run_until(time_s)
        routers = ring.cluster.routers.values()
        assert not any(each.core.shares.ungranted_arc_count for each in routers), time_s
        assert ring.get_admitted_gbps(2) >= 0.95 * 150, time_s
    set_overloaded(ring, False)
    ring.run_until(205)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


@pytest.mark.parametrize("sites", [(0, 2, 4), (1, 3, 5), range(6)], ids=str)
@pytest.mark.parametrize("duration_s", [10, 25])
def test_a_short_overload_ends_no_loan(sites, duration_s):
    ring = start_loan()
    for elapsed_s in range(60):
        for site in sites:
            ring.cluster.routers[site].sequencer.is_overloaded = elapsed_s < duration_s
        ring.run_until(LOAN_AT_S + elapsed_s + 1)
        assert ring.get_admitted_gbps(2) >= 0.95 * 150, elapsed_s


def test_share_work_is_deferred_and_handles_only_the_newest_message(monkeypatch):
    ring = start_loan()
    receiver, update = ring.messages[RelayUpdate]
    sequencer, received = ring.cluster.routers[receiver].sequencer, []
    monkeypatch.setattr(
        sequencer.share_agent, "receive_message", lambda each, _: received.append(each.sent_at_s)
    )
    for index in range(100):
        sequencer.receive_share_message(structs.replace(update, sent_at_s=index))
    assert not sequencer.advance(LOAN_AT_S, defers_shares=True).envelopes
    assert received == []
    sequencer.advance(LOAN_AT_S)
    assert received == [99]


def test_a_loan_ends_on_time_although_share_work_is_deferred():
    router = (ring := start_loan()).cluster.routers[2]
    expires_at_s = router.core.shares.expires_at_s
    router.sequencer.advance(expires_at_s - 1, defers_shares=True)
    assert router.core.shares.expires_at_s > expires_at_s
    assert 0 < ring.get_admitted_gbps(2) < 150


@pytest.mark.parametrize(("lateness_s", "skipped_count"), [(0.02, 0), (0.5, MAX_BACKOFF_STEPS)])
def test_a_late_step_of_the_data_plane_postpones_only_the_next(lateness_s, skipped_count):
    pacer = StepPacer(ClusterSettings(), max_segment_depth=8)
    pacer.request_step(0.5, is_urgent=False)
    pacer.start_step(1 + lateness_s)
    pacer.request_step(1 + lateness_s, is_urgent=False)
    step_at_s = pacer.get_next_deadline()
    assert step_at_s == 2 + skipped_count
    pacer.start_step(step_at_s)
    pacer.request_step(step_at_s, is_urgent=False)
    assert pacer.get_next_deadline() == step_at_s + 1


@pytest.mark.parametrize("lateness_s", [2, 3600])
def test_a_pause_or_a_clock_correction_postpones_no_step_unless_it_repeats(lateness_s):
    pacer = StepPacer(ClusterSettings(), max_segment_depth=8)
    pacer.request_step(0.5, is_urgent=False)
    for skipped_count in 0, MAX_BACKOFF_STEPS:
        pacer.start_step(now_s := pacer.get_next_deadline() + lateness_s)
        pacer.request_step(now_s, is_urgent=False)
        assert pacer.get_next_deadline() == now_s + 1 + skipped_count


@pytest.mark.parametrize(("wait_s", "expected"), [(0.05, 1), (0.4, 4), (3.0, MAX_OVERLOAD_RATIO)])
def test_the_overload_ratio_follows_the_delay_and_falls_before_the_overload_ends(wait_s, expected):
    thread = ProbedThread()
    thread.run_for(120, wait_s)
    assert thread.detector.overload_ratio == pytest.approx(expected, rel=0.01)
    thread.run_for(6)
    assert thread.detector.overload_ratio == 1


def test_one_stall_does_not_raise_the_overload_ratio():
    thread = ProbedThread()
    thread.run_for(60, wait_s=30.0)
    assert thread.detector.overload_ratio == 1


def set_max_overload(router):
    router.sequencer.is_overloaded = True
    router.core.synchronizer.flooder.overload_ratio = MAX_OVERLOAD_RATIO


def test_routers_at_the_highest_overload_ratio_keep_their_loans():
    ring = start_loan()
    for router in ring.cluster.routers.values():
        set_max_overload(router)
    for time_s in range(int(LOAN_AT_S) + 1, 190):
        ring.run_until(time_s)
        assert ring.get_admitted_gbps(2) >= 0.95 * 150, time_s


@pytest.mark.parametrize(("expiry_batch_s", "expected_count"), [(0.0, 6), (2.0, 2)])
def test_grants_that_expire_together_share_a_refit_and_no_loan_ends_later(
    expiry_batch_s, expected_count
):
    """The loans of three owners end 0.5 s apart, and so do their leases."""
    held = HeldGrants(CONFIGS[1], TIMING, 0.0)
    held.expiry_batch_s = expiry_batch_s
    end_s = held._time_s[_LOAN_END] = held._time_s[_LEASE_END] = 100 + np.arange(3) / 2
    now_s, change_count = 0.0, 0
    while (now_s := held.compute_units(now_s, -np.inf, np.full(3, -np.inf))[2]) < np.inf:
        change_count += 1
        assert held.find_ungranted_owners(now_s)[end_s - TIMING.expiry_guard_s <= now_s].all()
        assert change_count > 1 or now_s == end_s[0] - TIMING.expiry_guard_s
    assert change_count == expected_count


def test_the_data_plane_steps_sooner_only_during_a_drain():
    def compute_delay(now_s):
        pacer.request_step(now_s, is_urgent=False)
        pacer.start_step(due_at_s := pacer.get_next_deadline())
        return due_at_s - now_s

    pacer = StepPacer(ClusterSettings(), max_segment_depth=12)
    pacer.record_command(has_drain=False, now_s=10.0)
    assert compute_delay(10.01) == pytest.approx(0.99)
    pacer.record_command(has_drain=True, now_s=20.0)
    pacer.record_command(has_drain=False, now_s=24.0)  # The command polls the router.
    assert compute_delay(28.01) == pytest.approx(0.04)
    assert compute_delay(30.01) == pytest.approx(0.99)
