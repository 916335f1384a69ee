"""Fault schedules that have violated an invariant; see journal/causes-of-failing-schedules.md.

A change of the protocol shifts a schedule's random draws, so a pass proves no fix.
"""

import pytest

from checking.devices import add_devices
from checking.dynamic_shares import DynamicShareSchedule
from checking.siblings import SiblingSchedule


def run_schedule(schedule_type, seed):
    """Give it devices as ``benchmarks.fault_schedules --mixed`` does."""
    schedule = schedule_type(seed, None, ())
    if seed % 5 == 0:
        add_devices(schedule, seed)
    schedule.run()


@pytest.mark.parametrize(
    ("schedule_type", "seed"),
    [
        pytest.param(DynamicShareSchedule, 96002024, id="96002024"),
        pytest.param(SiblingSchedule, 96002657, id="96002657"),
        pytest.param(SiblingSchedule, 96002819, id="96002819"),
    ],
)
def test_every_router_admits_its_traffic_after_overlapping_faults(schedule_type, seed, monkeypatch):
    if seed == 96002657:  # A controller's wait for statuses would shift its random draws.
        monkeypatch.setattr("geltrun.controller.core.FIRST_STATUS_TIMEOUT_S", 0.0)
    run_schedule(schedule_type, seed)
