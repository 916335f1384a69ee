"""Fault schedules that violate an invariant. docs/known-issues.md has a row for each."""

import pytest

from checking.dynamic_shares import DynamicShareSchedule
from checking.invariants import InvariantError
from checking.siblings import SiblingSchedule

SHARE_FAULTS = ["share_partition", "share_isolation", "share_owner_restart", "share_site_cut"]
SHARE_FAULTS += ["share_replay", "crash", "mass_reboot", "router_pause"]


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="a plan stops a router's traffic")
def test_a_router_with_siblings_keeps_admitting_traffic_after_clock_faults():
    SiblingSchedule(9400001, None, ()).run()


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="the floor lasts over 5 s")
def test_the_floor_ends_promptly_after_restarts_and_share_faults():
    DynamicShareSchedule(9102006, None, SHARE_FAULTS).run()
