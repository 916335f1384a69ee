"""Fault schedules that have violated an invariant; see journal/schedules-after-share-rounds.md."""

import pytest

from checking.dynamic_shares import DynamicShareSchedule
from checking.invariants import InvariantError
from checking.machine_faults import MachineSchedule
from checking.siblings import SiblingSchedule

SHARE_FAULTS = ["share_partition", "share_isolation", "share_owner_restart", "share_site_cut"]
SHARE_FAULTS += ["share_replay", "crash", "mass_reboot", "router_pause"]


def test_a_router_with_siblings_keeps_admitting_traffic_after_clock_faults():
    SiblingSchedule(9400001, None, ()).run()


def test_the_floor_ends_promptly_after_restarts_and_share_faults():
    DynamicShareSchedule(9102006, None, SHARE_FAULTS).run()


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="a vote of skewed clocks takes 3.5 s")
def test_a_majority_that_was_right_for_half_a_second_decides_the_time():
    SiblingSchedule(42000117, None, ()).run()


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="the first vote steps a clock back")
def test_a_router_keeps_admitting_traffic_when_a_corrected_wall_clock_completes_the_vote():
    MachineSchedule(41005048, None, ()).run()


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="the plan has no allowance")
def test_a_late_plan_does_not_stop_a_router_whose_quarantine_has_ended():
    SiblingSchedule(41005565, None, ()).run()
