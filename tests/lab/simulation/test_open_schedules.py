"""Fault schedules that have violated an invariant; see journal/causes-of-failing-schedules.md.

A change of the protocol shifts a schedule's random draws, so a pass proves no fix.
"""

import numpy as np
import pytest

from checking.devices import add_devices
from checking.dynamic_shares import SHARE_SETTINGS, DynamicShareCluster, DynamicShareSchedule
from checking.invariants import InvariantError
from checking.liveness import PLAN_DEADLINE_S
from checking.operator import MigratingDeployment
from checking.siblings import SiblingSchedule, build_sibling_network
from geltrun.controller.core import Controller
from geltrun.lab.simulation.environment import Environment
from geltrun.model.shares import decode_granted_share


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a revocation follows the start")
def test_the_floor_ends_within_the_deadline_when_a_start_connects_routers_without_grants():
    """Router 7 is the only running neighbour of routers 1 and 5. Share messages take 0.4 s."""
    scenario, first = build_sibling_network(1)
    deployment, environment = MigratingDeployment.from_deployment(first), Environment()
    environment.draw_share_delays = lambda *_: (0.4,)
    inputs = scenario, deployment, SHARE_SETTINGS, range(2), environment, Controller
    cluster = DynamicShareCluster(*inputs, has_share_agents=True)
    cluster.start_nodes()
    cluster.run_until(5)
    for router in sorted(cluster.routers.keys() - {2}):
        cluster.stop_router(router)
    for time_s, routers in (8, [1, 5, 6]), (30, [7]):
        cluster.run_until(time_s)
        for router in routers:
            cluster.start_router(router)
    cluster.run_until(30 + PLAN_DEADLINE_S)
    is_live = np.isin(scenario.topology.arc_tail, list(cluster.routers))
    for router in cluster.routers.values():
        assert decode_granted_share(router.core.shares.granted_units, len(is_live))[is_live].all()


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="their plans are withheld")
def test_two_undrained_siblings_get_plans():
    run_schedule(SiblingSchedule, 99300047)
