"""Executions that give two reports of the promise audit. This file also runs on version 0.4.0."""

from functools import partial

import pytest

from experiments.promises.analysis import TOLERANCE, compute_excess_gbps
from geltrun.model.intent import IntentKind
from geltrun.model.plan import Plan
from tests.controller.scripted_cluster import (
    restart_router_without_store,
    run_seconds,
    start_cluster,
)
from tests.intent_writes import build_write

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
