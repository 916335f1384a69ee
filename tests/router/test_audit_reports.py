"""Executions that give two reports of the promise audit. This file also runs on version 0.4.0."""

from functools import partial

import pytest

from experiments.promises.analysis import TOLERANCE, compute_excess_gbps
from experiments.promises.checks import MAX_GRANT_PAUSE_S
from geltrun.model.intent import SHARE_MODE_KEY, IntentKind, IntentRecord, IntentWrite, Version
from geltrun.model.plan import Plan
from geltrun.model.shares import ShareMode
from tests.controller.scripted_cluster import (
    restart_router_without_store,
    run_seconds,
    start_cluster,
)
from tests.intent_writes import build_write
from tests.router.shares.test_reactions import LOAN_AT_S, start_loan

pytestmark = pytest.mark.usefixtures("silence_logging")

MEMBER_LINK = 0  # one of the two links between the hubs


@pytest.mark.parametrize("has_lost_store", [False, True])
def test_no_plan_exceeds_its_allowance_of_a_bundle_after_a_confirmed_drain(has_lost_store):
    def write_drain(is_set, sequence):
        write = build_write(IntentKind.LINK_DRAIN, MEMBER_LINK, is_set=is_set, sequence=sequence)
        cluster.routers[2].run_step(partial(cluster.routers[2].core.receive_intent, write))

    def drain_before_plan(request, sender):
        if isinstance(request, Plan) and not excess_gbps:
            write_drain(True, 3)
            assert MEMBER_LINK in router.core.get_operational_state().avoided_links
            cluster.extra_checks.append(record_excess)
        receive_request(request, sender)

    def record_excess():
        core, topology, links = router.core, cluster.scenario.topology, frozenset([MEMBER_LINK])
        excess_gbps.append(compute_excess_gbps(topology, core.policies, core.allowance, links))

    cluster, excess_gbps = start_cluster(1), []
    if has_lost_store:
        restart_router_without_store(cluster, 2)
    else:
        write_drain(True, 1)
        run_seconds(cluster, 5)
        write_drain(False, 2)
    router = cluster.routers[2]
    receive_request, router.receive_request = router.receive_request, drain_before_plan
    run_seconds(cluster, 5)
    assert max(excess_gbps) <= TOLERANCE
    assert router.core.policies.rate_limit_gbps.any()


def test_overloaded_routers_hold_every_grant_five_seconds_after_a_command():
    """Router 5 runs the share protocol just before its relay, router 0, has sent the grants."""

    def select_mode(mode, sequence):
        record = IntentRecord(SHARE_MODE_KEY, Version(sequence), True, share_mode=mode)
        routers[0].run_step(partial(routers[0].core.receive_intent, IntentWrite((record,))))

    cluster, command_at_s = start_loan().cluster, LOAN_AT_S + 60
    routers = cluster.routers
    select_mode(ShareMode.STATIC, 1)
    cluster.scheduler.run_until(command_at_s)
    for site, age_s in (0, 0.0), (5, 0.2):
        routers[site].sequencer.is_overloaded = True
        routers[site].sequencer._shares_ran_at_s = command_at_s - age_s
    select_mode(ShareMode.DYNAMIC, 2)
    cluster.scheduler.run_until(command_at_s + MAX_GRANT_PAUSE_S)
    assert [each.core.shares.ungranted_arc_count for each in routers.values()] == [0] * 6
