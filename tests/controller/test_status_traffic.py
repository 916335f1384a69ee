"""A controller hears of each change at once, but not from every router."""

from collections import Counter

import pytest

from geltrun.controller.core import Controller
from geltrun.model.messages import REPORTER_COUNT
from geltrun.model.node import NodeId, Role
from geltrun.router.status_pacing import PUSH_INTERVAL_S
from tests.controller.scripted_cluster import CONTROLLER, run_seconds, start_cluster
from tests.controller.test_revocation import get_link, set_links_failed

pytestmark = pytest.mark.usefixtures("silence_logging")

SITES = range(2, 10)


def get_down_links(cluster):
    return cluster.find_controller(CONTROLLER).core.get_link_state_database().link_state.down_links


def test_most_routers_neither_push_nor_are_polled_for_the_failures_of_others(monkeypatch):
    def count_status(controller, status, *arguments):
        status_counts[status.site] += 1
        receive_status(controller, status, *arguments)

    cluster, status_counts = start_cluster(len(SITES)), Counter()
    receive_status = Controller.receive_status
    monkeypatch.setattr(Controller, "receive_status", count_status)
    links = [get_link(site, 0) for site in SITES[:5]]
    for link in links:
        set_links_failed(cluster, [link], True)
        run_seconds(cluster, 0.3)
        assert link in get_down_links(cluster)
    run_seconds(cluster, 10)
    assert [status_counts[site] for site in SITES[5:]] == [2, 2, 2]


@pytest.mark.parametrize(("are_stopped", "delay_s"), [(True, 0.3), (False, PUSH_INTERVAL_S + 0.3)])
def test_other_routers_report_a_failure_in_place_of_the_reporters(are_stopped, delay_s):
    cluster = start_cluster(len(SITES))
    for site in SITES[:REPORTER_COUNT]:
        cluster.environment.delays_s[NodeId(Role.ROUTER, site)] = None
        if are_stopped:
            cluster.stop_router(site)
    set_links_failed(cluster, [0], True)
    run_seconds(cluster, 1.0)
    set_links_failed(cluster, [1], True)
    run_seconds(cluster, delay_s)
    assert 1 in get_down_links(cluster)
