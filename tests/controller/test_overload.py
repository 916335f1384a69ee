"""A heal, or routers that are short of CPU time, cause no work that delays the next plans."""

import pytest

from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.events import FenceAccepted, LeadershipChanged
from geltrun.model.node import NodeId, Role
from tests.controller.scripted_cluster import (
    list_events,
    restart_controller,
    run_seconds,
    start_cluster,
)
from tests.controller.test_revocation import (
    SITES,
    get_link,
    list_kinds,
    set_links_failed,
    start_leader_on_each_side,
)
from tests.controller.test_standby import block_messages, count_takeovers

pytestmark = pytest.mark.usefixtures("silence_logging")


def delay_routers(cluster, delay_s):
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): delay_s for site in SITES}


@pytest.mark.parametrize("connection_delay_s", [0.0, 2.0])
@pytest.mark.parametrize("sides", [(SITES[:2], SITES[2:]), (SITES[2:], SITES[:2])])
def test_the_winner_of_a_heal_keeps_its_election(sides, connection_delay_s):
    cluster, _, links = start_leader_on_each_side(sides, cycle_count=0.3)
    delay_routers(cluster, 0.1)
    election_id = cluster.routers[SITES[-1]].status.election_id
    cluster.history.clear()
    set_links_failed(cluster, links, False)
    run_seconds(cluster, connection_delay_s)
    cluster.environment.blocked_pairs.clear()
    run_seconds(cluster, 10)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert [each.election_id for each in list_events(cluster, FenceAccepted)] == [election_id] * 2
    assert [each.is_standby for each in list_events(cluster, LeadershipChanged)] == [True]


def test_the_loser_of_a_heal_takes_over_if_the_winner_has_stopped():
    cluster, _, links = start_leader_on_each_side(cycle_count=0.3)
    cluster.stop_controller(cluster.find_controller(NodeId(Role.CONTROLLER, 0, 1)))
    cluster.environment.blocked_pairs.clear()
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 6)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)


def count_solves_during_failures(cluster, node):
    """Fail a link of each router in turn, 2 s apart."""
    nodes = []
    cluster.environment.draw_solve_duration = lambda each: nodes.append(each) or 0.1
    for site in SITES:
        set_links_failed(cluster, [get_link(site, 0)], True)
        run_seconds(cluster, 2)
    return nodes.count(node)


@pytest.mark.parametrize(("delay_s", "expects_solves"), [(0.1, True), (1.0, False)])
def test_a_standby_follows_failures_only_while_the_routers_reply_in_time(delay_s, expects_solves):
    cluster = start_cluster(len(SITES), instance_count=2)
    delay_routers(cluster, delay_s)
    run_seconds(cluster, 10)
    solve_count = count_solves_during_failures(cluster, NodeId(Role.CONTROLLER, 0, 1))
    assert solve_count >= 2 if expects_solves else solve_count == 0


def test_no_solves_run_beside_a_campaign_that_waits_for_slow_writes():
    cluster = start_cluster(len(SITES))
    cluster.environment.draw_write_outcome = lambda _: WriteOutcome(15.0)
    restart_controller(cluster)
    run_seconds(cluster, 3)
    assert count_solves_during_failures(cluster, NodeId(Role.CONTROLLER, 0)) == 0


def test_a_standby_waits_while_the_leader_reconnects_to_one_router_after_another():
    cluster = start_cluster(7, instance_count=2)
    block_messages(cluster, 0, SITES[:3])
    run_seconds(cluster, 5)
    for _ in SITES[:3]:
        del cluster.environment.blocked_channels[:2]
        run_seconds(cluster, 2)
    run_seconds(cluster, 10)
    assert count_takeovers(cluster) == 1
