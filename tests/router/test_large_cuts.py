"""The rules for large cuts in a whole slice, whose invariants are checked at each event."""

import numpy as np
import pytest

from benchmarks.fault_events import find_boundary_links
from checking.dynamic_shares import DynamicShareSchedule
from checking.fuzzing import FaultSchedule
from checking.machine_faults import MachineSchedule
from checking.operator import OperatorSchedule
from geltrun.model.node import NodeId, Role
from geltrun.router.flooding import Flooder
from geltrun.router.heal_barrier import HealBarrier
from geltrun.router.heal_checks import HealChecks
from tests.controller.scripted_cluster import (
    restart_controller,
    run_seconds,
    start_cluster,
)
from tests.controller.test_revocation import set_links_failed

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.parametrize(
    "schedule_type", [FaultSchedule, MachineSchedule, DynamicShareSchedule, OperatorSchedule]
)
def test_fault_schedules_keep_the_invariants_if_every_cut_counts_as_large(
    monkeypatch, schedule_type
):
    """Their networks are below the thresholds. Seeds are added until each rule has applied."""

    def record_results(owner, name, has_applied):
        def call_method(*arguments):
            result = method(*arguments)
            if has_applied(result):
                unused_rules.discard(name)
            return result

        method = getattr(owner, name)
        unused_rules.add(name)
        monkeypatch.setattr(owner, name, call_method)

    monkeypatch.setattr("geltrun.router.heal_barrier.MIN_BUNDLE_COUNT", 2)
    monkeypatch.setattr("geltrun.router.heal_checks.MIN_GROUP_ROUTER_COUNT", 1)
    monkeypatch.setattr("geltrun.router.flooding.MIN_GROUP_ROUTER_COUNT", 1)
    monkeypatch.setattr("geltrun.router.flooding.MIN_PENDING_END_COUNT", 1)
    unused_rules = set()
    record_results(HealBarrier, "compute_release_time", np.isfinite)
    record_results(HealChecks, "is_in_large_group", bool)
    record_results(Flooder, "_awaits_other_ends", bool)
    for seed in range(65000, 65100):
        schedule_type(seed, None, ()).run()
        if not unused_rules:
            break
    assert not unused_rules


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it awaits its group's heal for 12 s")
def test_a_revoked_router_that_restarts_behind_a_large_cut_gets_a_plan_from_its_own_side():
    """The group learns of its revocation in a short heal, and then has the only controller."""
    cluster, group = start_cluster(40, has_chain=True), range(2, 18)
    links = find_boundary_links(cluster.deployment.network.topology, np.array(group))
    delays_s = cluster.environment.delays_s
    delays_s |= {NodeId(Role.ROUTER, router): None for router in group}
    for is_failed in True, False, True:
        set_links_failed(cluster, links, is_failed)
        run_seconds(cluster, 20)
    delays_s.clear()
    delays_s |= {NodeId(Role.ROUTER, router): None for router in cluster.routers.keys() - {*group}}
    cluster.stop_router(5)
    cluster.start_router(5)
    restart_controller(cluster)
    run_seconds(cluster, 8)
    assert cluster.routers[5].core.admits_traffic
